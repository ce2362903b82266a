# B2241: `standby stop` at a replaced primary fenced the site that served

**Who found it.** A model that tested the standby as an operator. It was never in a release.

**How it showed.** The standby was promoted, and took writes. The old primary was started while it was cut off, and its operator ran `tappet standby stop`, which asked nothing.
When the link came back, the promoted site was fenced, and the proxy went back to the old data.

**Cause.** A primary that drops its standby takes an era above any that the standby could reach, so that a stale copy can never fence it. It cannot tell that the promotion came first.

**Fix.** `stop` first calls the standby. It refuses if that has been promoted, and needs `--standby-is-gone` if it is out of reach, just as `promote` needs the operator's word.
To let every promotion win instead would let a drill on a dropped standby fence the live site. [B3229](3229-an-old-primary-fenced-its-successor.md) later reversed that choice.

**Test.** `TestAnOldPrimaryCannotDropItsPromotedStandbyAndListsFieldsByName` in [mistakes_test.go](../../internal/lab/e2e/standby/mistakes_test.go).

**Cost.** Dropping a standby that is down takes a flag, and up to 3 s.
