# B3094: `tappet time reset` skipped the numbered databases

**How it showed.** A model that tested wrong clocks ran a rate limiter in database 1 while all clocks were an hour ahead. The reset then said that it had reset no slot, and the limiter went on failing.

**Cause and fix.** The reset went through the 16,384 slots of database 0. It now goes through the slots of the other databases too.

**Test.** `command.TestAResetOfTheTimeCoversTheNumberedDatabases`.
