# B3020: a pop's reply was thrown away with a subscriber's messages

**Who found it.** A model that tested the proxy.

**How it showed.** A RESP3 connection subscribed and waited in `BLPOP`, fell 10 MB behind on messages, and closed. Its job was with no client and in no list.

**Cause.** The reply joined the subscriber's backlog, and only replies in the socket's own buffer were followed.

**Fix.** A reply that holds items waits until the backlog has left, and later messages wait for it. So it is only ever in its call or in the socket, and the connection's end settles both.
To follow it through the backlog too would have been a third place to get right.

**Cost.** None. It reaches its client in the same place among the messages.

**Test.** `queues.TestAPopBehindASubscribersMessagesIsNotLostWithThem`. It failed before the fix, and the tester's script now passes.
