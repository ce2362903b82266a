# B1755. A sound replica was said to be disputed in the middle of a round

**Found by:** a model that asked why `sim.TestADivergedReplicaIsNamed` failed on 14 of 40 other seeds.

**How it showed.** While one replica differed, a sound one could call its own state disputed for part of each round. `tappet status`, the status page and the metric `tappet_replicas_diverged` go by that.

**Cause.** Two digests that differed counted as a tie at once, though the rest of the majority was still hashing.

**Fix.** A round is a tie only when every voter within reach has been heard, or the round is over: the replica has hashed the next one, or has waited for 10 to 20 s. This matters more now that ties are [stored](../stored-findings.md).

**Test.** `sim.TestNoSoundReplicaIsDoubtedInTheMiddleOfARound` †. The older test is unchanged.

**Cost.** A real tie is reported up to 20 s later if a voter that is up misses the round.
