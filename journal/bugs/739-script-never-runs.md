# B739: Two kinds of script with undeclared keys can never run

A model that tested requests across groups found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "other promise", and it takes no fault.

Some scripts with undeclared keys can never run: slow ones, and those whose text is misjudged.

A script of 55 ms that uses one undeclared key in another slot of its own group always gets `TRYAGAIN`, on an idle cluster. With that key in another group it runs. The proxy repeats it for 1.7 s, and may then say `UNCERTAIN`. The cause is that `borrow` reruns it in the same turn, and `resume` (internal/core/group/letters.go:88) refuses once the turn has spent 50 ms. I would put the rerun off to the next turn.

A script with `local key = KEYS[1]` and also a loop variable or a parameter named `key` always gets "ERR Script attempted to access keys that do not hash to the same slot". The cause is that `namesOfKeys` (internal/script/keys.go:52) sees only assignments. I would strike out every name that follows `for` or is a parameter.

Both failed in 3 runs of 3, and the controls passed.

## State

It is open, and no fix has been tried yet. `open.TestScriptNeverRuns` shows it, and is marked as expected to fail.
