# B3320: a recovery could prefer the last cut to the end of the log

**Who found it.** `TestALostCellIsFilledFromTheArchive`, which a model repeated. It failed in one run of eight, and a script for B3039 once failed in the same way.

**How it showed.** Of 311 torn journeys, 310 were listed. The other lacked its part in the lost group, which was its home.

**Cause.** We found this by reading, and then showed it in a unit test. We did not catch the test on real processes failing again, so we cannot rule out a second cause. A recovery takes the archive for two backups, the last cut and the ends of the logs, and chooses the one with the later log time. An entry's stamp comes before its mark. So if the last archived entry has the cut's mark and then a write, both copies have one time, and their ids decided. That is likely enough, since pieces are closed just after a mark. Half of the time the cut won. The write was then lost, while the list, which reads the log to its end, took it for whole.

**Wrong guesses.** We first suspected that the survivors' last pieces had not been listed yet, and that an outcome had been paired with the wrong loan. The first would have hidden many journeys and not one.

**Fix.** Of two copies of one group that are otherwise equally new, the one with the higher mark wins.

**Test.** `backup.TestTheRestOfAnEntryOutranksACutInItsMiddle`.

**Cost.** None.
