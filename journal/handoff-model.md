# A model of moving a slot that is copied ahead

The first design moved a slot in three log entries: Give at the giver, one Take with all the data at the taker, and Drop. A slot that is too large for one entry
could not move, and its clients would wait for the whole copy. So before any code, the model was extended to a copy in parts, made while the slot still serves,
with only the last changes sent during the pause. [spec/handoff.md](../spec/handoff.md) has the rules.

The model has 16 switches, each of which leaves one rule out, and each gives a counterexample. With all rules in, the sizes that were explored in full
have 139,673 to 1,813,250 states. It takes Raft as given, and says nothing about how long the pause is.
