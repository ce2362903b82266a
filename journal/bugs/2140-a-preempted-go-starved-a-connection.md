# B2140. Under overload, a connection whose go had been preempted starved for seconds

**Found by:** a model that overloaded a proxy from 10,000 connections.

**How it showed.** A proxy that could answer 150,000 requests a second answered 100,000 once it had fallen behind, and did not recover. Some connections waited for over 2 s, and their clients timed out.

**Cause.** A connection was charged the time that its go seemed to take, up to 400 µs. A crowd's requests take 15 µs each, so one preemption cost 25 rounds, and a round took up to 100 ms.
Small differences in charges also kept nearly all connections in the queue's heap, which took 7% of the CPU.

**Fix.** A connection is charged at most 20 µs for each command of a go, and 20 more. Its client still pays in full. A connection that is owed nothing, and is ahead by less than one go, joins the round again in order of arrival.

**Test:** `front.TestACrowdIsServedInRoundsAndLeavesAPipelineItsPart`, which fails without the fix.

**Cost.** Among one client's connections, a request of 10 µs no longer passes those of up to 100 µs.
