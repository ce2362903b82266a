package kv

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

// A run of splices shares one copy of its string. That must be none that a reply or a retry record has.
func TestASpliceChangesNoStringThatIsHeldElsewhere(t *testing.T) {
	s := New()
	defer s.Close()
	o, key, text, token := NewOverlay(s), []byte("bits"), make([]byte, 4*smallBytesMax), tokenAt(today, 1)
	now := time.Duration(0)
	draft := func(write func(*Draft)) {
		now++
		d := o.Draft(now)
		write(d)
		d.Admit()
	}
	set := func(at int) {
		text[at] = 1
		draft(func(d *Draft) { d.Tx(0).Splice(key, text, at, at+1) })
	}
	commit := func() []byte {
		s.Apply(o.Seal())
		o.Trim()
		v, _, _ := s.Tx(0).Get(key)
		return v.Bytes()
	}
	draft(func(d *Draft) { d.Tx(0).Put(key, text, Never) })
	set(0)
	replied, wantReplied := commit(), slices.Clone(text)

	set(1000)
	set(2000)
	wantRecorded := slices.Clone(text)
	draft(func(d *Draft) {
		v, _, _ := d.Tx(0).Get(key)
		d.Remember(Record{Token: token, Expiry: RetryWindowMillis, Key: key, Reply: v})
	})
	set(3000)
	set(4000)
	if !bytes.Equal(commit(), text) {
		t.Error("the key lacks a change")
	}
	if !bytes.Equal(replied, wantReplied) {
		t.Error("a reply has changed")
	}
	if recorded, _ := o.Draft(now + 1).Recall(token); !bytes.Equal(recorded.Bytes(), wantRecorded) {
		t.Error("a retry record has changed")
	}
}

// B3761.
func TestSplicesAreChargedWhatTheyAddToTheState(t *testing.T) {
	const size, splices = 256 << 10, 120
	s := New()
	defer s.Close()
	o, key, text := NewOverlay(s), []byte("bits"), make([]byte, size)
	d := o.Draft(1)
	d.Tx(0).Put(key, text, Never)
	d.Admit()
	s.Apply(o.Seal())
	o.Trim()

	d = o.Draft(2)
	for i := range splices {
		text = append(text, 1)
		d.Tx(0).Splice(key, text, size+i, size+i+1)
	}
	d.Admit()
	if o.Bytes() != splices || o.Memory() < splices*size {
		t.Errorf("the overlay would add %d bytes, and takes %d", o.Bytes(), o.Memory())
	}
	s.Apply(o.Seal())
	if o.Trim(); o.Bytes() != 0 || o.Memory() != 0 {
		t.Errorf("an empty overlay would add %d bytes, and takes %d", o.Bytes(), o.Memory())
	}
}
