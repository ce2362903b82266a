package group

// logTailBytes is how much applied log a group of this size keeps in memory, for followers that lag. Beyond a quarter
// of the state, a snapshot would be as cheap to send. A large group keeps only a sixteenth, which still covers minutes of writes at the peak.
func logTailBytes(stateBytes int64) int64 {
	const ampleBytes = 16 << 20
	return max(min(stateBytes/4, ampleBytes), stateBytes/16)
}
