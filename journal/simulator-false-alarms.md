# Two false alarms of the simulator

Both seeds fail at `eed089fb`, and pass there with these changes alone.

| Seed | The alarm | The change |
|---|---|---|
| 8520002099, with journeys | "a win without a quorum" | A new term is filed under the batch that has it, and not under the last batch of its turn. |
| 8520005128, with scrubbing | "replicas did not converge" | Each group must agree at some instant of the same 10 s, with equal digests. They need not all be still at once. |

Seed 9640023013, in which [a slow copy outlasts the minute for settling](audit-release.md), has had no change.
