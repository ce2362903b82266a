package sim

import (
	"flag"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/disk"
)

var harms = flag.Int("harms", 100, "how many times TestFuzzDamage damages each of its directories")

// remembered is all that a replica read from the disk could have promised.
func remembered(s *group.Stored) string {
	v := reflect.ValueOf(s.Stored).Elem()
	log := v.FieldByName("log")
	return fmt.Sprint(s.ID(), v.FieldByName("term"), v.FieldByName("vote"), v.FieldByName("commit"),
		log.FieldByName("base"), entriesOf(log), s.State.Digest())
}

// entriesOf returns the term, the kind and the data of each. Where in memory that data lies depends on how the log was read.
func entriesOf(log reflect.Value) (all []any) {
	pieces := log.FieldByName("pieces")
	for _, e := range log.FieldByName("entries").Seq2() {
		piece := pieces.FieldByName("all").Index(int(e.FieldByName("piece").Int() - pieces.FieldByName("first").Int()))
		data := piece.Bytes()[e.FieldByName("start").Uint():][:e.FieldByName("bytes").Uint()]
		all = append(all, e.FieldByName("term").Uint(), e.FieldByName("kind").Uint(), data)
	}
	return all
}

// harm damages one file of the store: a bit, a block, its end or all of it; by zeros, by another block, or by its own past.
func (c stage) harm(dir *inode, pasts []*inode) string {
	if len(dir.entries) == 0 {
		return "nothing"
	}
	names := dir.names()
	if logs := slices.DeleteFunc(slices.Clone(names), func(n string) bool { return !strings.HasSuffix(n, ".log") }); len(logs) > 0 && c.chance(0.75) {
		names = logs
	}
	name := oneOf(c.dice, names...)
	b, size := dir.entries[name].cached, oneOf(c.dice, sectorBytes, sectorBytes, 4096)
	at := c.rand.IntN(len(b)/size+1) * size
	block, how := b[at:min(at+size, len(b))], oneOf(c.dice, "bit", "bit", "zeros", "cut", "gone", "stray block", "old block", "old file", "old files")
	past := oneOf(c.dice, pasts...)
	switch old := past.entries[name]; {
	case how == "bit" && len(block) > 0:
		block[c.rand.IntN(min(len(block), oneOf(c.dice, 32, 64, size)))] ^= 1 << c.rand.IntN(8)
	case how == "zeros":
		clear(block)
	case how == "cut":
		b = b[:min(len(b), at+oneOf(c.dice, 0, 30))]
	case how == "gone":
		delete(dir.entries, name)
		return "gone " + name
	case how == "stray block":
		other := dir.entries[oneOf(c.dice, names...)].cached
		copy(block, other[c.rand.IntN(len(other)/size+1)*size:])
	case how == "old block" && old != nil:
		clear(block)
		copy(block, old.cached[min(at, len(old.cached)):])
	case how == "old file" && old != nil:
		b = slices.Clone(old.cached)
	case how == "old files": // a backup is copied over the directory, which is not emptied first
		for _, name := range past.names() {
			dir.put(name, past.entries[name].copy())
		}
		return how
	}
	dir.put(name, &inode{cached: b, stored: slices.Clone(b)})
	return fmt.Sprint(how, " ", name, "@", at, "+", size)
}

// A directory is damaged up to three times, with or without a start in between. A replica that is not
// then amnesiac must remember all that it did, unless the log's last frame went across a reboot.
func TestFuzzDamage(t *testing.T) {
	t.Parallel()
	logBytes := []int64{1 << 10, 4 << 10, 64 << 10}[*first%3]
	scenario(t, with(five, func(s *settings) { s.groups, s.logBytes = 6, logBytes }), func(c stage) {
		var pasts []*inode
		trials, whole := 0, 0
		for round := range 12 {
			for i := range 30 {
				g := c.rand.IntN(c.groups)
				if leader, _ := c.leader(g); leader != nil {
					value := fmt.Sprint(round, i, strings.Repeat("x", oneOf(c.dice, 0, 0, 300, 3000)))
					c.try(leader, c.newCall(g, history.Op{Kind: history.Set, Keys: []string{key(g, "a")}, Values: []string{value}}, false))
				}
				c.wait(c.upTo(oneOf(c.dice, ms, 10*ms)))
				if i%10 == 0 {
					pasts = append(pasts, c.n3.fs.find(storeDir).copy())
				}
			}
			c.wait(20 * ms)
			c.n3.kill()
			pasts = slices.DeleteFunc(pasts, func(dir *inode) bool { return dir.id() != c.n3.fs.find(storeDir).id() })
			open := func(f *fileSystem, boot string) (_ map[placement.GroupID]*group.Stored, endIsGone bool) {
				config, logged := c.n3.diskConfig(c.plan), new(strings.Builder)
				config.FS, config.Log, config.Boot = f, slog.New(slog.NewTextHandler(logged, nil)), config.Boot+boot
				_, stored, err := disk.Open(config)
				c.expect(err == nil, "it does not start: %v", err)
				replicas := map[placement.GroupID]*group.Stored{}
				for _, s := range stored {
					replicas[s.Group] = s
				}
				return replicas, strings.Contains(logged.String(), "by its witness")
			}
			clone := func() *fileSystem { return &fileSystem{dice: c.dice, root: c.n3.fs.root.copy()} }
			want, _ := open(clone(), "")
			for range *harms {
				f, boot, story := clone(), oneOf(c.dice, "", "", "again"), []string(nil)
				for left := oneOf(c.dice, 1, 1, 2, 3); left > 0; left-- {
					story = append(story, c.harm(f.find(storeDir), pasts))
					if left > 1 && boot == "" && c.chance(0.5) {
						open(f, boot)
						story = append(story, "start")
					}
				}
				_, endIsGone := open(&fileSystem{dice: c.dice, root: f.root.copy()}, "")
				got, _ := open(f, boot)
				for g, s := range got {
					trials++
					if s.Standing() == recovery.Amnesiac || boot != "" && endIsGone {
						continue
					}
					whole++
					c.expect(want[g] != nil && s.Standing() >= want[g].Standing() && remembered(s) == remembered(want[g]),
						"after %q, boot %q, group %d has standing %d and has forgotten something", story, boot, g, s.Standing())
				}
			}
			c.n3.start()
			c.wait(500 * ms)
			switch m := oneOf(c.dice, c.n1, c.n3, c.n3); c.rand.IntN(4) {
			case 0:
				m.reboot()
				m.start()
			case 1:
				m.kill()
				c.wait(sec)
				m.start()
			case 2:
				c.n3.flipBit()
				c.n3.start()
			}
			c.wait(c.upTo(2 * sec))
		}
		t.Logf("%d replicas were read from damaged directories, and %d claimed to be whole", trials, whole)
	})
}
