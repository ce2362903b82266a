# B3076: a slow script at the source ended an import that follows

**How it showed.** A model that tested moving in ran a script of 8 s at the source. The import outlasts 30 s of silence, but exited 1 at the first `BUSY`.

**Cause.** Any error that the source answered with was final.

**Fix.** `BUSY`, `LOADING`, `CLUSTERDOWN`, `TRYAGAIN` and a lack of room for clients count as a lost connection, wherever they come. A follower tries again for 30 s, and then compares all keys if it may have missed a change. A source that has restarted is still refused.

**Test.** `imports.TestAFollowerOutlastsASlowScriptOfItsSource`.
