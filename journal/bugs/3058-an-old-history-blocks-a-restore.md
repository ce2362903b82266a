# B3058: an earlier history that could not be read blocked every restore

**Who found it.** A model that tested Tappet with outside services.

**How it showed.** An earlier history had gone to cold storage, and the present one could not be restored.

**Cause.** Opening the archive read the newest manifest of every history, and failed with the first that it could not.

**Fix.** Such a history is noted as flawed, with a warning. Other histories serve their times. `latest` is refused if the flawed one might have a later cut, and `--verify` and `archive status` still exit 1.

**Test.** `replay.TestAManifestThatCannotBeReadSpoilsOnlyItsOwnTimes`.

**Cost.** None.
