package kv

// A state keeps the newest catalog of functions that it has been offered (L1 of spec/functions.md).
// What one says is up to package command. Here the newer of two is simply the one that sorts later.

// Catalog is empty if the group has never had one.
func (s *State) Catalog() string { return s.notes[catalogNote] }

// Catalog returns the group's, as it is committed.
func (tx Tx) Catalog() string { return tx.state.Catalog() }

// OfferCatalog logs nothing unless the catalog is newer than the committed one.
func (d *Draft) OfferCatalog(catalog []byte) {
	if string(catalog) > d.over.state.Catalog() {
		d.log(Effect{Kind: Offer, Value: catalog})
	}
}

func (s *State) offer(e *Effect) {
	if e.N != 0 || string(e.Value) > s.Catalog() {
		s.notes.set(catalogNote, e.Value)
	}
}
