# B2242: the list of lost writes gave fields their stored names

**Who found it.** A model that tested the standby from its manual. It was never in a release.

**How it showed.** After `HSET h f v`, `rejoin` listed the name `{"base64":"xTWvV2Y="}`. So staff could not find a booking that was kept in a hash or a set.

**Cause.** As in [B1952](1952-a-history-showed-stored-names.md), an element's name begins with four bytes of its hash.

**Fix.** `command.MemberIn` takes them off, for both.

**Test.** `TestAnOldPrimaryCannotDropItsPromotedStandbyAndListsFieldsByName` in [mistakes_test.go](../../internal/lab/e2e/standby/mistakes_test.go).

**Cost.** None.
