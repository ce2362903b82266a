package consensus

// SendDigest tells the other members what the machine's state hashed to at a position.
func (r *Replica) SendDigest(at Position, sum uint64) {
	for _, id := range r.config.Members() {
		r.send(Message{Kind: Digest, To: id, LogTerm: at.Term, Index: at.Index, Hint: sum})
	}
}
