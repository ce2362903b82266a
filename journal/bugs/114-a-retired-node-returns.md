# B114: a node that had been removed came back, and ousted a later one of its name

**How it showed.** Found by an independent AI model that tested the operator's tools. `n6` was retired with `node remove`, and a new machine later joined under that name. While that was down for a while, the retired
directory was started. After 12 s it had its place back, and the new machine exited as replaced. No data was lost.

**Cause.** [B46](46-put-back.md) lets a directory that was *replaced* take its place back from a successor that stays down. Any later namesake passed for that successor, as the map did not say why a node had left.

**Fix.** A removal marks every node that has borne the name as retired, and a retired node has no successor.

**Test.** `names.TestARetiredNodeDoesNotOustALaterNamesake`, which also starts a directory that the retired one had replaced. The reproducing script now ends with the retired node gone, and the new one in its place.

**Review.** An independent AI model found that `node remove n6@6`, of a node that was already being replaced, marked nothing. It now marks that node (`placement.TestRemovingANodeThatIsBeingReplacedRetiresItAlone`).
Seven other orders of removal and replacement held, and a directory that is put back still gets its place.

**Cost.** One more field in the map, which earlier builds ignore. Their maps do not have it, so a node that they removed is still taken for one that was replaced.
