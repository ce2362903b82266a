package replay

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// History tells of each change to a key, and of each gap, in a line. A change's line begins with the last time that can be restored without it.
func (a *Archive) History(ctx context.Context, database placement.Database, key []byte, times Times, line func(string)) (Times, error) {
	slot := database.Slot(key)
	story := newStory(line)
	defer story.end()
	return a.Walk(ctx, Walk{
		Times:  times,
		Values: true,
		Wants: func(e kv.Effect) bool {
			return e.Slot == slot && touches(e, func(other []byte) bool { return bytes.Equal(key, other) })
		},
		Change: func(c Change) { story.tell(fmt.Sprintf("%-24s  ", FormatTime(c.Before)), c.Effect, key) },
		Gap: func(from, to time.Time) {
			story.end()
			line(fmt.Sprintf("%-24s  gap: the archive may lack changes until %s", FormatTime(from), FormatTime(to)))
		},
	})
}

// A story makes lines of effects. It holds each line back until the next, which may correct it.
type story struct {
	narrator command.Narrator
	line     func(string)
	held     string
}

func newStory(line func(string)) *story {
	return &story{narrator: command.Narrator{Quote: quote}, line: line}
}

func (s *story) tell(prefix string, e kv.Effect, key []byte) {
	text, corrects := s.narrator.Tell(e)
	if text = cmp.Or(text, describe(e, key)); text == "" {
		return
	}
	if !corrects {
		s.end()
	}
	s.held = prefix + text
}

func (s *story) end() {
	if s.held != "" {
		s.line(s.held)
	}
	s.held = ""
}

// describe leaves single elements to the narrator.
func describe(e kv.Effect, key []byte) string {
	life := ""
	if e.N != 0 {
		life = fmt.Sprintf(", expiring in %v", time.Duration(min(e.N, 1<<43))*time.Millisecond)
	}
	switch e.Kind {
	case kv.Put:
		return fmt.Sprintf("set to %s%s", quote(e.Value), life)
	case kv.Splice:
		return fmt.Sprintf("overwritten from byte %d with %s", e.N, quote(e.Value))
	case kv.Create:
		return fmt.Sprintf("created as a %v%s", kv.Type(e.Value[0]), life)
	case kv.Remove:
		return "deleted"
	case kv.Flush:
		return "flushed, with all of its slot"
	case kv.Renew:
		if life == "" {
			life = ", with no expiry"
		}
		return "kept" + life
	case kv.Rename:
		if bytes.Equal(e.Key, key) {
			return "renamed to " + quote(e.Value)
		}
		return "renamed from " + quote(e.Key)
	case kv.PutElement, kv.RemoveElement, kv.TimeFields:
		return ""
	case kv.RemoveRange:
		return "a range of elements removed"
	}
	return "changed"
}

func quote(text []byte) string {
	const shown = 200
	if len(text) > shown {
		return fmt.Sprintf("%q… (%d bytes)", text[:shown], len(text))
	}
	return fmt.Sprintf("%q", text)
}
