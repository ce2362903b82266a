# B3840: a standby left its running primary for a staging copy of it

**Who found it.** A model that tried to break the fix of [B3654](3654-a-site-ignores-its-callers-addresses.md), which had caused it an hour before. No release had it.

**How it showed.** Snapshots of the primary's volumes were started at other addresses, in reach of the standby. The standby took cuts from both, and after a promotion it had staging's writes and lacked the primary's.

**Cause.** A caller's new addresses went before the known ones, and the steward began again at the first whenever the list changed.

**Fix.** They go after the known ones, and the steward keeps the address that answers. It comes to a caller's only once the known ones have all failed, or the first nine of a large site.

**What is left.** If the primary is out of reach just then, its copy looks like the primary at new addresses, and is followed. The manual forbids such copies.

**Cost.** A standby finds a primary that has moved only after up to nine failed calls, of up to 2 s each.

**Test.** `standby.TestAStandbyAsksACallersAddressOnlyOnceTheKnownOnesHaveFailed`. The test of B3654's order now expects the new address last.
