# The manual

**The problem.** `docs/` had grown to 172 kB of Markdown, against a budget of 150 kB. Its six oldest pages had been kept short by compressing their sentences, so a newcomer had to decode them.
`operating.md` alone had 44 kB on twenty topics, and `guarantees.md` named about 200 tests.

**What was tried.** Plain sentences are longer. Rewriting `operating.md` as eight pages saved next to nothing, even with its repetitions gone. The space had to come from material that a user does not look up:

| What left `docs/` | Where it went |
|---|---|
| The index of tests, and what the simulator checks | [internal/lab/README.md](../internal/lab/README.md) |
| The checker's measurements, and how it is tested | [check/README.md](../check/README.md) |
| What torture's probes look for, and its planted bugs | [internal/lab/torture/README.md](../internal/lab/torture/README.md) |
| The details below | This entry |

A root test now checks every relative link and anchor outside `journal/`.

## Details that left the manual

These were true when they were moved.

- **Floods of connections.** Accepting can take about as much time again as the strangers' allowance. A port begins to ignore an address once it has used over half of its ration of connections.
  If the address comes over 128 times more with no login in between, its waiting connections are reset, and of all such addresses only one a second is heard again.
  Addresses from which someone has logged in first share 4,096 further arrivals, of which each login restores two.
- **Lost packets.** On Linux 6.15 or later, a lost packet is resent after 50 ms and not 200 ms. See [packets.md](packets.md).
- **Idle disks.** An idle node syncs one byte a second, to see that its disk works.
- **Taking groups back.** After a single pause or split, a node begins to take its groups back at once, without the wait of 25 s.
- **Tokens.** A token with other arguments is told from a repeat by 192 bits of a SHA-256. The Go client says *not done*, or takes a new token, only if every attempt so far was marked with `FIRST` and turned away.
- **Slow starts.** With syncs of 500 ms and round trips of 400 ms, a start took 4.9 to 5.9 s. At 250 ms, with two of three nodes far behind, a failover took 3.8 to 5.1 s.
- **rueidis** puts off looking for new leaders by up to 1 s among 100 nodes, and has no setting for that.
- **Early booking examples** gave a sale the same value as its hold. [booking.md](booking.md) has the story. Seats that were sold that way stay taken, and read as `booking.Foreign`.
- **Counterexamples.** Each sentence of an explanation is checked against every known write of its keys, or follows from the proof. Of a core of over a dozen operations, only those that the argument mentions are shown at first.
  When a stream's lines are no longer at hand, a long value is shown as its first five bytes and a digest.
- **Following.** A followed file is read again before the verdict. The first unanswered writes to be forgotten are those whose keys have been seen long since. `bench` follows in a second process, on at most four cores.
