package placement

// A Mark is a number that group 0 has issued, and that every group then puts in its log. Marks only rise, and 0 is none.
// What the logs have before a mark is a state of the whole cluster. See spec/marks.md.
type Mark uint64

// IssuesMarks reports whether the cluster's logs are being marked for an archive.
func (m *Map) IssuesMarks() bool {
	return m.Settings.Archive != "" && m.Level.HasMarks() && m.Site.Open()
}

// MayMark reports whether they are, or else may be marked whenever a standby asks.
func (m *Map) MayMark() bool { return m.IssuesMarks() || m.Site.Role == Primary }

// Each of the archive's histories has its own range of marks. So one that begins after group 0 has lost its latest mark is still above them all.
const historyShift = 32

// History returns the Archive.Count of the history for which the mark was issued.
func (m Mark) History() uint32 { return uint32(m >> historyShift) }

// Ordinal returns how many marks that history had issued with this one.
func (m Mark) Ordinal() uint64 { return uint64(m) & (1<<historyShift - 1) }

// FirstMark returns the lowest of the archive's present history.
func (m *Map) FirstMark() Mark { return Mark(m.Archive.Count)<<historyShift + 1 }
