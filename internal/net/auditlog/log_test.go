package auditlog

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func open(t *testing.T, path string) *Log {
	l, err := Open(path, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// read returns a file's lines, and how many events they stand for.
func read(t *testing.T, path string) (lines []line, events int64) {
	text, err := os.ReadFile(path)
	for raw := range strings.Lines(string(text)) {
		var l line
		if err = json.Unmarshal([]byte(raw), &l); err != nil {
			break
		}
		lines, events = append(lines, l), events+max(1, l.Count)
	}
	if err != nil {
		t.Fatal(err)
	}
	return lines, events
}

func TestAFloodOfRefusalsIsCountedAndHidesNothing(t *testing.T) {
	for name, c := range map[string]struct{ hosts, linesMax int }{"one host": {1, 2*hostLinesMax + 1}, "many": {5000, 2*refusalLinesMax + 1}} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "audit")
			l := open(t, path)
			others := []Event{
				{Kind: Refused, User: "hr", Address: "h0:1", Object: "x"}, {Kind: LoginFailed, User: "admin", Address: "h0:1"},
				{Kind: Login, User: "crm", Address: "h0:1"}, {Kind: Flush, User: "admin"}, {Kind: Flush, User: "admin"},
			}
			const flood = 20_000
			for i := range flood {
				l.Record(Event{Kind: Refused, User: "crm", Address: fmt.Sprintf("h%d:%d", i%c.hosts, i), Object: fmt.Sprint(i % 10_000)})
				if i == flood/2 {
					for _, e := range others {
						l.Record(e)
					}
				}
			}
			l.Close()
			lines, events := read(t, path)
			if len(lines) > c.linesMax+len(others) || events != flood+int64(len(others)) {
				t.Errorf("%d lines stand for %d events", len(lines), events)
			}
			var shown []Event
			for _, l := range lines {
				if l.Kind != Refused || l.User != "crm" {
					shown = append(shown, l.Event)
				}
			}
			if !slices.Equal(shown, others) {
				t.Errorf("beside the flood, it has %v", shown)
			}
			if kept := l.Refusals(); len(kept) != refusalsMax || kept[refusalsMax-1].User != "hr" {
				t.Errorf("ACL LOG has %d entries, and lacks the other user's", len(kept))
			}
		})
	}
}

func TestLinesOutlastARenamingAndAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		path := filepath.Join(dir, "logs", "audit")
		if _, err := Open(path, nil); err == nil {
			t.Error("a file that cannot be made was accepted")
		}
		os.Mkdir(filepath.Dir(path), 0o700)
		l := open(t, path)
		defer l.Close()
		l.Record(Event{Kind: Login})
		l.Record(Event{Kind: Login})
		time.Sleep(period + time.Second)
		os.Rename(filepath.Dir(path), filepath.Join(dir, "old"))
		const flushes = 2 * waitingLinesMax
		for i := range flushes {
			if l.Record(Event{Kind: Flush}); i == 10 {
				time.Sleep(time.Second)
			}
		}
		os.Mkdir(filepath.Dir(path), 0o700)
		time.Sleep(time.Second)
		_, before := read(t, filepath.Join(dir, "old", "audit"))
		if lines, after := read(t, path); before != 2 || after != flushes || lines[len(lines)-1].Kind != Lost {
			t.Errorf("the old file stands for %d events, and the new one for %d", before, after)
		}
	})
}
