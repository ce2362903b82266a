# B3262: a drain left a pop silent for 5 s

**Who found it.** A model that tried to break the fix for [B3027](3027-a-drain-went-by-a-timer.md).

**How it showed.** One client had taken an item and asked for no other. Another's `BLPOP` of one second then had neither a reply nor a hang-up for 5 s.

**Cause.** A recalled worker was hung up on only at the end of the drain, which that fix had made longer.

**Fix.** It is hung up on no later than 1.7 s past its pop's timeout.

**Cost.** In a long drain, a worker with a short timeout reconnects more than once, which Celery 5.2 does not always survive.

**Test.** `forward.TestADrainKeepsNoPopWaitingLongPastItsTimeout`, which failed before the fix.
