# B1024: subscribers were closed though they had missed nothing

**How it showed.** A model that tested upgrades found it, after the first half of the fix of B812. Until `upgrade finish`, every change of leader closed its channels' subscribers. After that, a detour round a frozen leader still did.

**Cause.** A listener closes subscribers unless its new source vouches for what came in between. Neither a plain address nor a node below format level 11 can do so.

**Fix.** A listener waits 3 s for a new leader before it takes a detour.

**Test.** `client.TestASubscriptionThatMeetsAFailoverGetsWhatTheNewLeaderHadFirst`.

**What stays.** The closing during an upgrade, and after a longer detour, is a chosen cost, which the manual states. Below level 11 nothing shows whether a message went with its leader, so the only other choice is to lose it with no sign.
