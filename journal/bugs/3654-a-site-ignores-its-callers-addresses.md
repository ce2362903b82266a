# B3654 and B3653: A site never noted the addresses from which the other called it

**Who found it.** A model that tested the operator's tools.

**How it showed.** All nodes of one site restarted at new addresses.

- If that was the standby (B3654), it went on following, and both sites looked healthy. But the primary kept the old addresses. After a promotion it came back at new addresses itself, neither site could find the other, and both sold one seat. After a planned switch, the new standby never followed.
- If it was the primary (B3653), the standby stopped following, and `promote` did not refuse though the primary greeted it every second. With `standby-lag` the primary never served again.

**Cause.** A site learned addresses only from the answers to its own calls, and those went to the old ones.

**Fix.** A node that is called by the other site adds any new addresses to the known ones (at first before them, which caused [B3840](3840-a-standby-followed-a-copy.md)). It cannot replace the list, since a call names only nine (B3650). The steward's next answer brings the whole list, which drops the old ones.
The change to the map runs beside the answer, one at a time. If the answer waited for it, a primary whose group 0 had no leader would miss the call's deadline, and `promote` would take it to be stopped.

The same mistake had two smaller forms. A node named the addresses in its map, which has a new one only once group 0 commits, and now names those that it has heard. And the nine always include its own.

A dropped site's addresses are not noted. If it calls, that very call fences whichever site is behind.

Two sites that both move while out of touch still cannot find each other. spec/standby.md says so.

**Cost.** One more change to the map when the other site's addresses change. Each call between sites compares up to nine addresses with the known ones.

**Tests.** `standby.TestAnOldPrimaryIsFencedAfterBothSitesHaveMoved`, `TestAStandbyFindsAPrimaryThatHasMoved` and `TestACallAddsItsSendersAddressAndTakesNoneAway`. All three fail without the call to `noteCaller`.
