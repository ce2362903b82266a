# B3091: a key that was named by chance or by the time was never reached

**How it showed.** A model that compared scripts with Valkey found it. A script that named one undeclared key after `SPOP`, `math.random` or `TIME` failed in 35 to 40 calls of 40 on an idle cluster, each time after 64 runs.

**Cause.** The home borrowed the key and ran the script again, but the new run named another.

**Fix.** The seed of [B3087](3087-random-draws-were-skewed.md) mends the first two. An index is now scaled from the random bits and is no remainder, so a set that has changed a little tends to give the same member.
A batch that runs again for keys that it has found also keeps its `TIME`, unless one of its slots has since kept a later one. So scripts that write one key still get ever later times. A batch that declares all its keys gets a fresh time, as before.

**What is left.** A script still needs further runs if others keep changing the set that it pops, or keep getting later times in its slots.

**Tests.** `group.TestAKeyThatIsNamedByChanceOrByTheTimeTakesOneMoreRun`, and `group.TestAScriptThatRunsAgainGetsNoTimeBeforeItsLenders` for the promise that must still hold.
