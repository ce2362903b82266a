# B862: with ioredis's `keyPrefix`, a feed reported nothing

**How it showed.** Found by a model that tested the clients and connectors. `FEED` replied OK, and a sale under its prefix made no entry.

**Cause.** `keys.mjs` lacked `FEED`.

**Fix.** It prefixes the stream and the argument after `PREFIX`.

**Test.** `clients.TestIoredisPrefixesBothNamesOfAFeed`.

**Cost.** A program that wrote the prefix into `FEED` by hand must stop when it copies the new file.
