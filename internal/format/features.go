package format

// HasMarks reports whether logs, letters and handoff steps may carry the marks that define a cut through all groups.
func (l Level) HasMarks() bool { return l >= Third }

// LogsVerdicts reports whether a group may log which of its replicas were found to differ.
func (l Level) LogsVerdicts() bool { return l >= Third }

// HasFunctions reports whether a group may log a catalog of functions.
func (l Level) HasFunctions() bool { return l >= Third }

// HasLooseFeeds reports whether a feed may be declared with ORDER LOOSE.
func (l Level) HasLooseFeeds() bool { return l >= Third }

// KeepsAwaited reports whether snapshots and handoffs may carry the replies that forwarders have yet to confirm.
func (l Level) KeepsAwaited() bool { return l >= Third }

// HasWarnings reports whether nodes may warn each other of the pipelines that their clients could resend.
func (l Level) HasWarnings() bool { return l >= Third }

// HasFormerID reports whether the map may name a cluster whose clients this one has taken over.
func (l Level) HasFormerID() bool { return l >= Third }

// HasBurdens reports whether nodes may tell each other what their groups cost them, and how busy they are.
func (l Level) HasBurdens() bool { return l >= Third }
