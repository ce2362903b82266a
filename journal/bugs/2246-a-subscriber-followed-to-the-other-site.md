# B2246: a proxy's subscribers got messages twice after a switch, or missed some

**Who found it.** A model that numbered its messages while the sites changed places under faults. It was never in a release.

**How it showed.** A subscriber that stayed connected got 265 messages again. Another missed 63, with no sign of that.

**Cause.** A proxy keeps its subscriptions at the next leader, and orders messages by their terms. But each site has its own terms, and a mirror gave the messages that it applied its own.
If that was higher, old messages seemed new. If it was lower, new ones seemed old.

**Fix.** A group that begins an era tells of a gap, which closes the subscribers. The terms that they are told have the era in their high bits, so that gap is later than all that they have heard.

**Test.** `TestAGroupThatBeginsAnEraTellsItsSubscribersOfAGap` in [directive_test.go](../../internal/core/group/directive_test.go).

**Cost.** In a pair of sites, a replica decodes its duty three times for each batch of entries.
