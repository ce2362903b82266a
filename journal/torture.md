# Torture

The [simulator](simulator.md) explores far more histories a second, but it runs neither sockets, goroutines, gossip,
the client nor a real restart. Torture runs all of them. [docs/torture.md](../docs/torture.md) has the results.

## Faults from inside the process

It must run for anyone, without root, so `iptables`, `tc`, device mappers and `libfaketime` were out. A proxy between
nodes would have covered only the network. Instead a node started with `--unsafe-faults FILE` wraps the three things
through which it meets the world: dialling a peer, the file system and the clock.

The conditions come from a file, not from a command on a port. They then hold from a restarted node's first
instruction, can be set while it is paused, and open no way in. The node notes in a second file when it has obeyed, and
when a fault has touched its work. That gives the exact moment from which a cut-off node must refuse, and the evidence
that a fault bit.

Two details make the faults harder than they look:

- `kill -9` leaves the page cache alone, so it tests no fsync. Under the flag, unsynced writes stay in the process's own
  memory, and every kill is a power cut.
- A cut does not lose data. Like TCP it holds it, and delivers it, seconds stale, when the cut heals.

## Probes beside the checker

The checker says whether a history has an order. It does not say that a minority refused, that a hold ended late, or
which promise a counterexample breaks. And a good client hides the worst moments, because it leaves a silent leader
before that leader wakes. So small probes test each promise directly. The most useful ignores redirections, and keeps
asking every node about every group.

## Passing at once was no comfort

The first run through every fault passed. So we set torture against the simulator's planted bugs, and it **missed the
plainest case**: with reads that asked no majority at all, a leader paused for 3 s still passed. The probe sent
its reads and writes down one connection. The store keeps a pipeline in order, so each read waited safely behind a
write that could never commit. The load's own client had long since gone to the new leader. Reads now have a
connection to themselves, and the bug is caught.

The same exercise showed two more things:

- A first fault could strike a node that led nothing, as leaders take 2 s to spread after founding. That run did fail,
  as "the fault did not bite". Now the first episode waits like the others.
- A lease that looks at no clock was caught in only 3 of 5 runs. In the other two the leader had been paused in the
  middle of a sync, woke thinking that its disk had hung, and gave up its lease for that reason. The test of that bug
  pauses up to six leaders.
- Expiry by the wall clock once got past the probe of holds, though the checker and the audit caught it. Six watchers
  chose among 60 groups, and a step strikes only the 12 that one node leads. Every group now always has a hold watched.

Nine planted bugs are now each caught, by the promise that they break:
`go test ./internal/lab/sim/planted -run TestTortureCatchesPlantedBugs -tags torture`. The rest need a moment that only the simulator
can arrange, or were not tried. Real processes keep their own time, so this test can miss, and is not part of CI. A read
before the term's first commit has to land in the moment after an election, and went unnoticed in one run of five.
The simulator's scenario for that bug is in CI, and does not depend on chance.

## Runs that failed

- **With `--leases`, a cut-off leader served reads.** They were fresh, and within the lease: that is what a lease is,
  and the probe was wrong to expect otherwise. It now excuses reads, never writes, that are sent within one lease of
  the cut (400 ms, by a clock that may be 10% slow), and still requires them to be fresh. Without the flag nothing is
  excused. A planted lease that lasts too long is caught by just this limit. "A minority refuses every request" is
  thus weaker with leases, which is one reason why they are not the default.
- **Twice a restarted node found its port taken.** The first time, several test clusters were sharing a machine, and each
  knew only of its own ports. A port is now claimed across processes, by holding the UDP port of the same number. The
  second time the kernel's range for outgoing connections began at 16,384, not 32,768, and the lab now asks for it.
  Neither was the store's doing.
- **A leader with a slow disk still led one group after 5 s**, once in the first 29 runs at the peak. Another node's
  links were flapping at the time. The logs showed it fit at the two moments, 2.6 s apart, at which the leader would
  have chosen a successor, and cut off just after each. The simulator reproduced it from that description. This one was
  the store's: an ailing leader now hands over only to a node that has been fit for 2 s.
