package placement

import "slices"

// CutOff reports whether this node sees a majority of no group.
func (v *View) CutOff() bool {
	return !slices.ContainsFunc(v.Map.Groups, func(g Group) bool { return v.MajorityUp(g.Members) })
}
