# The agreed time

## The problem

Wall clocks were read in five ways. Scripts and streams took the leader's clock unless the linked voters outvoted it. `EXAT` and the ages of loans took the leader's as it was.
Forwarders were told the later of the middle ones, and commands without keys took the machine's. Testers broke four of these with one wrong clock:
[B819](bugs/819-one-clock-dates-streams.md), [B820](bugs/820-the-proxys-own-clock.md), [B824](bugs/824-tokens-from-the-future.md) and [B830](bugs/830-the-age-of-a-request.md).

## The choice

`Group.AgreedWall` is the middle one of all voters' last known clocks, each carried forward by the monotonic clock. Every command runs by it.
A node's own clock stands in for it while the two are within 250 ms, because peers' clocks are known only as exactly as frames travel.

## Options that were weighed

None of these was built or measured.

- **Always take the earliest clock that may be right.** That is safe for tokens, but with three of five known, one slow clock would then move `TIME`. The middle one needs two wrong clocks for that.
  So only the date of a forwarder's token takes the earliest. The two differ only while some voter has never been heard.
- **Take the earliest for tokens, with no more ado.** A clock that is a minute behind reads a time that tokens have used up, so all would be refused. Such times are passed over, in every group of the node.
- **Judge tokens by the remembered clocks too.** A node that is cut off may have had its clock set right since. Its old word could then help to refuse a right token, so only linked voters count there, as before.
- **Have the proxy send `TIME` to a leader.** That would fail in an outage, and would not mend scripts without keys. The proxy carries the time forward instead.
  It moves its clock only when an answer cannot be reconciled with it, so `TIME` does not waver with the network's delay.

[B892](bugs/892-a-clock-that-was-never-heard.md) is what remains.
