package kv

// These are for readers of a log who keep no state.

// ChangesKeys reports whether the effect changes its Key, or all the keys of its slot. Keys that expire need no effect.
func (e Effect) ChangesKeys() bool { return kinds[e.Kind].changes != noKeys }

// Tenure returns the one that the effect gives its slot, if it gives any.
func (e Effect) Tenure() (_ Tenure, ok bool) {
	if e.Kind != Describe || Attribute(e.N) != Ownership {
		return Tenure{}, false
	}
	return tenureOf(e.Value), true
}
