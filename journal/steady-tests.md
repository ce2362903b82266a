# Tests that fail by chance

Twice in a row, one test of a full run failed on a fresh machine of 32 cores, though the same commit had passed here.
