# Checking 90M operations in 8 GB

## The problem

Ten minutes of the peak is 90M operations over 2M keys, in any order. Keys that share an operation must be checked together,
and which those are is known only at the end of the file.

## One spool, read several times

Hashing keys into bucket files splits parties, unless it relies on Redis's hash tags, which other stores do not have. So
each operation becomes a short record in one temporary file, and a union-find over key numbers links the keys. Then groups
are loaded, largest first, as many at a time as fit, with one pass over the spool for each batch. A small history never
leaves memory, and takes the same path.

Values over 20 bytes become a 128-bit digest. Keeping them whole would make a coach read 4 KB, and the hottest coach has to
fit in memory. A counterexample's values are fetched by reading the input again.

Lines are parsed by hand. `encoding/json` replaces bytes that are not UTF-8, which would make different values equal. Ours
takes 0.5 µs a line and allocates nothing (`go test ./history -run - -bench Parse`).

## Measured

With the files of `go test ./check -run - -bench Peak -benchtime 1x -keep DIR`, on 32 cores that were busy with other work:

| Loading | Plain peak | With parties and coach reads |
|---|---|---|
| one goroutine, batch after batch | 97 s, 6.1 GB | valid in 217 s on 4 cores, 7.1 GB |
| eight, each for a share of the groups | 66 s, 5.9 GB | 22% done after 118 s |
| and the next batch while slow groups finish | 76 s, 7.3 GB | valid in 163 s on 6 cores, 7.5 GB |

We had guessed that one goroutine could deal out 90M records in 10 s. The progress lines showed it standing still for up
to 12 s a batch. With parties, the first batch then took 45 s, with most cores waiting for the hottest coaches, which is why
batches now overlap. That costs memory, and bought nothing for the plain peak that we could see through the noise.

Reading takes 27 s of the plain peak. It is one zstd stream; several files are read in parallel.

## Hard keys go last

One invalid key settles a history, so a hard key must not keep a core from it. Every group first gets a small allowance
of backtracking, and those left over get 16 times as much in each further pass.
