package kv

import (
	"bytes"
	"testing"
)

func TestAStateKeepsTheNewestCatalog(t *testing.T) {
	s := New()
	defer s.Close()
	o := NewOverlay(s)
	for _, catalog := range []string{"1 first", "3 third", "2 late"} { // No draft sees the offers before it.
		d := o.Draft(1)
		d.OfferCatalog([]byte(catalog))
		d.Admit()
	}
	entry := o.Seal()
	if NewOverlay(s).Inherit(entry) {
		t.Error("a new leader would run functions before it has applied their catalog")
	}
	s.Apply(entry)

	frozen, snapshot := s.Freeze(), new(bytes.Buffer)
	defer frozen.End()
	if _, err := frozen.WriteTo(snapshot); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(snapshot)
	if err != nil {
		t.Fatal(err)
	}
	defer loaded.Close()
	if loaded.Catalog() != "3 third" {
		t.Errorf("the catalog is %q", loaded.Catalog())
	}
}
