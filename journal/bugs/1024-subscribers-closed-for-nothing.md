# B1024: subscribers were closed though they had missed nothing

**How it showed.** A model that tested upgrades found it, after the first half of the fix of B812. Until `upgrade finish`, every change of leader closed its channels' subscribers. After that, a detour round a frozen leader still did.

**Cause.** A listener closes subscribers unless its new source vouches for what came in between. Neither a plain address nor a node below format level 11 can do so.

**Fix and test.** They are those of [B1025](1025-closing-lost-celery-tasks.md). We first called the closing during an upgrade a cost worth paying, which was a wrong guess.
