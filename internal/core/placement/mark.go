package placement

// A Mark is a number that group 0 has issued, and that every group then puts in its log. Marks only rise, and 0 is none.
// What the logs have before a mark is a state of the whole cluster. See spec/marks.md.
type Mark uint64

// IssuesMarks reports whether the cluster's logs are being marked.
func (m *Map) IssuesMarks() bool { return m.Settings.Marks && m.Level.HasMarks() }
