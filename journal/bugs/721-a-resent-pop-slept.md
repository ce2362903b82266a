# B721: a resent pop slept though its token had an item

**How it showed.** A model that tested queues resent a pop while its first copy waited, with another worker between the two.

**Cause.** A line stops at the first waiter that finds nothing.

**Fix.** The leader looks at each waiter twice a second, and now also checks whether its token has a record. An index of waiters by token would wake it sooner, for more state.

**Test.** `group.TestAResentPopEndsOnceItsFirstCopyHasAnItem`.

**Cost.** The resend may wait for half a second.
