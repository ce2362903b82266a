# B3071: a plain address hid others' writes from an import

A model that tested moving data in and out let an import follow into a plain address, and changed 20 copies through another address. It called all 20,000 verified.

**Cause.** The follower counts the target's commands to learn whether anybody else has written. A proxy or a plain address counts only its own, and yet reports every group as counted.

**Fix.** A count from such an address proves nothing, so the keys are compared again at the switch.

**Cost.** At such an address the switch takes one more pass over all keys, unless `--shared-target` is given.

**Test.** `imports.TestAFollowerAtAPlainAddressSeesWhatOthersChangeElsewhere`.
