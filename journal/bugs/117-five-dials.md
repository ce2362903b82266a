# B117: the go-redis example missed the 5 s when a machine went dark

**How it showed.** Found by an independent AI model that tested the clients, which dropped every packet of a leader's machine. In 11 of 72 runs of the example a booking took 6.5 to 7.9 s, and with two machines up to 9.6 s. The Go client took 0.5 s.

**Cause.** go-redis 9.24 dials five times, so a timeout of 500 ms was one of 2.9 s. The example's test only froze the leader, whose kernel still accepts connections.

**Fix.** The example sets `DialerRetries: 1`. In the same faults, the slowest booking of 80 runs then took 2.4 s.

**Test.** `TestADarkMachineIsDialledOnce`, in `examples/go-redis`.

**Cost.** A dial that fails costs one of the command's attempts.

**Review.** In an independent AI model's 96 runs through faults, the slowest booking took 2.3 s.
