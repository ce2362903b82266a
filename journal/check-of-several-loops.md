# An independent check of several loops, the new Lua and the arena

A model that had written none of the code recorded what clients sent and got back while nodes failed, and checked that against [the promises](../audit/promises.md), to which it added P131 to P141.
It found one crash, [B1980](bugs/1980-a-late-lend-met-its-embargo.md), which no release has, and fixed it.
