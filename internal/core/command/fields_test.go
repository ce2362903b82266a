package command

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

// A holder is a leader whose entries stay uncommitted until it is told to commit them.
type holder struct {
	*leader
	overlay *kv.Overlay
	now     time.Duration
}

func newHolder(s *kv.State, now time.Duration) *holder {
	h := &holder{&leader{State: s}, kv.NewOverlay(s), now}
	h.runner.WriteAt(format.Fourth)
	h.commit()
	return h
}

func (h *holder) draft(use func(*kv.Draft)) {
	h.now += time.Nanosecond
	d := h.overlay.Draft(h.now)
	use(d)
	d.Admit()
}

func (h *holder) run(b Batch) string {
	var r Reply
	h.draft(func(d *kv.Draft) { h.runner.Run(d, &b, Clocks{}, &r) })
	return show(&r)
}

func (h *holder) do(line string) string {
	words := strings.Fields(line)
	return h.run(New(strings.ToLower(words[0]), words[1:]...))
}

func (h *holder) reap(keysMax int) (full bool) {
	h.draft(func(d *kv.Draft) { full = h.runner.Reap(d, keysMax) })
	return full
}

func (h *holder) commit() {
	h.now += time.Nanosecond
	h.overlay.Stamp(h.now)
	h.State.Apply(h.overlay.Seal())
	h.overlay.Trim()
}

// handOver returns the leader of another group, which has taken the slot at a log time of its own.
func (h *holder) handOver(t rapid.TB, slot uint16, now time.Duration) *holder {
	h.commit()
	taker, slots := newHolder(kv.New(), now), placement.SlotRange{First: slot, Last: slot}
	for part := range h.Freeze().Export(slots).Parts(func() int { return 100 }) {
		taker.draft(func(d *kv.Draft) {
			if !d.Stage(slots, part) {
				t.Fatal("a part was refused")
			}
		})
	}
	taker.draft(func(d *kv.Draft) { d.Adopt(slots, h.Closing()) })
	taker.commit()
	h.Close()
	return taker
}

type modelField struct {
	value string
	left  int // This is in ticks, and 0 for a field that never expires.
}

// Lives are half a tick short of a whole number, so that rounding to milliseconds cannot matter.
const fieldTick = time.Second

func lifeOfTicks(n int) int64 { return int64(n)*fieldTick.Milliseconds() - 500 }

func TestFieldsAgreeWithAModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		h, model := newHolder(kv.New(), time.Hour), map[string]map[string]modelField{"{t}a": {}, "{t}b": {}}
		defer func() { h.Close() }()
		keys := rapid.SampledFrom([]string{"{t}a", "{t}b"})
		padding := strings.Repeat("x", rapid.SampledFrom([]int{0, 300}).Draw(t, "padding"))
		expect := func(t *rapid.T, want any, format string, args ...any) {
			t.Helper()
			line := fmt.Sprintf(format, args...)
			if got := strings.Trim(h.do(line), `[]:"`); got != fmt.Sprint(want) {
				t.Fatalf("%.80s got %.80s, want %.80v", line, got, want)
			}
		}
		onField := func(act func(t *rapid.T, key, name string, old modelField, had, ticks int)) func(*rapid.T) {
			return func(t *rapid.T) {
				key, name, had := keys.Draw(t, "key"), fmt.Sprint("f", rapid.IntRange(0, 7).Draw(t, "field")), 0
				old, present := model[key][name]
				if present {
					had = 1
				}
				act(t, key, name, old, had, rapid.IntRange(1, 3).Draw(t, "ticks"))
			}
		}
		serial := 0
		fresh := func() string { serial++; return fmt.Sprint("v", serial, padding) }
		hold := onField(func(t *rapid.T, key, name string, _ modelField, had, ticks int) {
			value := fresh()
			if expect(t, 1-had, "HSETEX %s FNX PX %d FIELDS 1 %s %s", key, lifeOfTicks(ticks), name, value); had == 0 {
				model[key][name] = modelField{value, ticks}
			}
		})
		t.Repeat(map[string]func(*rapid.T){
			"hold": hold, "hold again": hold, "hold once more": hold,
			"set": onField(func(t *rapid.T, key, name string, _ modelField, had, _ int) {
				model[key][name] = modelField{value: fresh()}
				expect(t, 1-had, "HSET %s %s %s", key, name, model[key][name].value)
			}),
			"keep": onField(func(t *rapid.T, key, name string, old modelField, _, _ int) {
				model[key][name] = modelField{fresh(), old.left}
				expect(t, 1, "HSETEX %s KEEPTTL FIELDS 1 %s %s", key, name, model[key][name].value)
			}),
			"expire": onField(func(t *rapid.T, key, name string, old modelField, had, ticks int) {
				if expect(t, 3*had-2, "HPEXPIRE %s %d FIELDS 1 %s", key, lifeOfTicks(ticks), name); had == 1 {
					model[key][name] = modelField{old.value, ticks}
				}
			}),
			"delete": onField(func(t *rapid.T, key, name string, _ modelField, had, _ int) {
				expect(t, had, "HDEL %s %s", key, name)
				delete(model[key], name)
			}),
			"copy": func(t *rapid.T) {
				if expect(t, min(1, len(model["{t}a"])), "COPY {t}a {t}b REPLACE"); len(model["{t}a"]) > 0 {
					model["{t}b"] = maps.Clone(model["{t}a"])
				}
			},
			"rename": func(t *rapid.T) {
				if h.do("RENAME {t}b {t}a"); len(model["{t}b"]) > 0 {
					model["{t}a"], model["{t}b"] = model["{t}b"], map[string]modelField{}
				}
			},
			"tick": func(*rapid.T) {
				h.now += fieldTick
				for _, fields := range model {
					for name, f := range fields {
						if fields[name] = (modelField{f.value, max(0, f.left-1)}); f.left == 1 {
							delete(fields, name)
						}
					}
				}
			},
			"commit": func(*rapid.T) { h.commit() },
			"reap":   func(*rapid.T) { h.reap(1) },
			"restart": func(t *rapid.T) {
				h.commit()
				loaded, err := kv.Load(bytes.NewReader(snapshot(h.Freeze())))
				if err != nil || loaded.Digest() != h.Digest() {
					t.Fatal("the snapshot differs: ", err)
				}
				h.Close()
				h = newHolder(loaded, h.now)
			},
			"hand over": func(t *rapid.T) {
				h = h.handOver(t, placement.Slot([]byte("t")), time.Duration(rapid.Int64Range(1, 1e13).Draw(t, "its time")))
			},
			"": func(t *rapid.T) {
				for _, key := range []string{"{t}a", "{t}b"} {
					fields := model[key]
					expect(t, len(fields), "HLEN %s", key)
					expect(t, min(1, len(fields)), "EXISTS %s", key)
					all, scanned, drawn := h.do("HGETALL "+key), h.do("HSCAN "+key+" 0"), h.do("HRANDFIELD "+key+" -200")
					for i := range 8 {
						name := fmt.Sprint("f", i)
						f, present := fields[name]
						if slices.ContainsFunc([]string{all, scanned, drawn}, func(s string) bool { return strings.Contains(s, name) != present }) || !strings.Contains(all, f.value) {
							t.Fatalf("%s has %v, and shows %s, %s and %s", key, fields, all, scanned, drawn)
						}
						var ttl int64
						_, _ = fmt.Sscan(strings.Trim(h.do("HPTTL "+key+" FIELDS 1 "+name), "[]:"), &ttl)
						if !present && ttl != -2 || present && f.left == 0 && ttl != -1 || f.left > 0 && (ttl < lifeOfTicks(f.left)-1 || ttl > lifeOfTicks(f.left)+400) {
							t.Fatalf("%s has %v, and %s has %d ms left", key, fields, name, ttl)
						}
					}
				}
			},
		})
		h.now += 3 * fieldTick
		for h.commit(); h.Owes(h.now); h.commit() {
			h.reap(1)
		}
		if _, due := h.Due(); due {
			t.Fatal("something is still to expire")
		}
	})
}

func TestLapsedFieldsGiveTheirMemoryBack(t *testing.T) {
	t.Parallel()
	h := newHolder(kv.New(), time.Hour)
	defer h.Close()
	h.do("HSET {t}train sold ann")
	h.commit()
	before := h.Size()
	for i := range 3000 {
		h.do(fmt.Sprintf("HSETEX {t}train PX %d FIELDS 1 seat%d held", 100+i, i))
		h.do(fmt.Sprintf("HSETEX {t}%d PX %d FIELDS 1 seat held", i, 100+i))
	}
	h.commit()
	if due, ok := h.Due(); !ok || due > h.now+101*time.Millisecond {
		t.Fatalf("the leader is to wake at %v, and it is %v", due, h.now)
	}
	h.now += 4 * time.Second
	for h.reap(128) {
		h.commit()
	}
	if h.commit(); h.Size() != before || h.Keys() != 1 {
		t.Fatalf("%d keys have %d bytes, and one had %d", h.Keys(), h.Size(), before)
	}
}

func TestAFieldThatLapsesBreaksAWatch(t *testing.T) {
	t.Parallel()
	h := newHolder(kv.New(), time.Hour)
	defer h.Close()
	h.do("HSET train sold ann")
	h.do("HSETEX train PX 100 FIELDS 1 held bob")
	ticket := h.do("WATCHTICKET train")
	if h.now += 99 * time.Millisecond; h.do("WATCHTICKET train") != ticket {
		t.Fatal("the ticket has changed early")
	}
	h.now += 3 * time.Millisecond
	lapsed := h.do("WATCHTICKET train")
	h.commit()
	if h.reap(1); lapsed == ticket || h.do("WATCHTICKET train") == ticket {
		t.Fatal("the ticket is still good")
	}
}

func TestFieldsExpireOnlyAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	h := newHolder(kv.New(), time.Hour)
	defer h.Close()
	h.runner.WriteAt(format.Third)
	h.do("HSET train a 1")
	for _, line := range []string{"HSETEX train EX 9 FIELDS 1 b 2", "HEXPIRE train 9 FIELDS 1 a", "HGETEX train EX 9 FIELDS 1 a"} {
		if got := h.do(line); !strings.Contains(got, "tappet upgrade finish") || !strings.Contains(h.do("HLEN train"), "1") {
			t.Errorf("%s got %s", line, got)
		}
	}
}
