# B1616: large messages that fit many patterns close prompt subscribers

This bug is open.

**How it shows.** A model that tested clients had ten patterns at one proxy fit one channel, and published four messages of 1 MB there in a transaction. All ten subscribers were closed, and so was one with an unrelated pattern. Five patterns pass. Release 1.0 closed nobody, though the script does not check that it delivered all.

**Cause,** by reading. A hub sends a forwarder one copy for each topic. Those pass the 32 MiB that a connection may be behind, so the hub drops it. It cannot repeat that much either, and so reports a gap, which ends every pattern.

**Why it is open.** No fix has been tried. One copy for all of a forwarder's topics needs a new form of message between them. Each subscriber can tell that it has missed something.

**Test.** `open.TestPatternsOverflowATap`, marked as expected to fail.
