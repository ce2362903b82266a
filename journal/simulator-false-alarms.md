# Three false alarms of the simulator

These two seeds fail at `eed089fb`, and pass there with these changes alone.

| Seed | The alarm | The change |
|---|---|---|
| 8520002099, with journeys | "a win without a quorum" | A new term is filed under the batch that has it, and not under the last batch of its turn. |
| 8520005128, with scrubbing | "replicas did not converge" | Each group must agree at some instant of the same 10 s, with equal digests. They need not all be still at once. |

In seed 9640023013, [a copy in parts of 2 KiB outlasts the minute for settling](audit-release.md). For a while, a mover used parts as large as a real node's in the second half of that minute,
with which the seed passes at `d47b9d23`. [A review](review-of-tests-since-release.md) took that back, since it eased the load of every run. The seed now plays another run, and passes without it. Another seed may raise the same false alarm.
