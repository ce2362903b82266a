package command

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/harrowgate/tappet/internal/format"
)

func TestAChangeToPartOfALargeStringLogsLittleOnceTheLevelAllowsIt(t *testing.T) {
	old, splicing, dice := newLeader(), newLeader(), rand.New(rand.NewPCG(1, 2))
	old.runner.WriteAt(format.Third)
	splicing.runner.WriteAt(format.Fourth)
	for i := range 1000 {
		at := dice.IntN(12_000 + 10*i)
		b := []Batch{
			cmd("setbit", "k", 8*at+i%8, i%2), cmd("append", "k", i), cmd("setrange", "k", at, i),
			cmd("bitfield", "k", "incrby", "u13", 8*at+5, i, "get", "u8", 0, "set", "i9", 8*at-min(8*at, 300), -i),
		}[dice.IntN(4)]
		if i == 0 {
			b = cmd("psetex", "k", 5000, string(make([]byte, 12_000)))
		}
		var values [2][]byte
		for j, l := range []*leader{old, splicing} {
			l.Apply(b.Copy(), nil)
			v, expiry, _ := l.Tx(b.Slot).Get([]byte("k"))
			if values[j] = v.Bytes(); expiry != 5000 {
				t.Fatalf("%q left the expiry %d", b.Encoded(), expiry)
			}
		}
		if !bytes.Equal(values[0], values[1]) || old.Size() != splicing.Size() {
			t.Fatalf("%q left other bytes, or a size of %d instead of %d", b.Encoded(), splicing.Size(), old.Size())
		}
	}
	if old.logged < 12_000_000 || splicing.logged > old.logged/30 {
		t.Errorf("it logged %d bytes at the old level, and %d at the new", old.logged, splicing.logged)
	}
}
