package sandbox

import (
	"time"

	lua "github.com/mmcdole/lunar"
)

// A list is a global table that holds some strings for the length of one run.
// To make a new one each time was most of a short script's garbage, so it is emptied and used again.
type list struct {
	table  *lua.Table
	filled int
}

// listedMax bounds the room that an emptied list keeps in the heap.
const listedMax = 4 << 10

func (s *Sandbox) newList(global string) list {
	l := list{table: must(s.state.NewTable())}
	check(s.box.RawSetString(global, l.table.Value()))
	return l
}

func (s *Sandbox) fill(l *list, words [][]byte) error {
	for _, word := range words {
		if len(word) > StringBytesMax {
			s.watch.stop(ErrString)
			return ErrString
		} else if len(word) > longStringBytes {
			s.watch.noteLongString()
		}
		l.filled++
		if err := l.table.RawSetInt(l.filled, lua.String(string(word))); err != nil {
			return err
		}
	}
	return nil
}

// mayBeSwollen is for a script that might have filled a list and emptied it again, which leaves it its room. That takes some time.
func (s *Sandbox) mayBeSwollen(took time.Duration) bool {
	return took > time.Millisecond && must(s.state.HeapBytes()) > HeapBytesMax/8
}

// empty reports whether the list is now as good as new. It is not if the script has given it a field or a metatable.
func (s *Sandbox) empty(l *list) bool {
	last := max(l.filled, l.table.RawLen())
	if l.filled = 0; last > listedMax {
		return false
	}
	for i := last; i > 0; i-- {
		check(l.table.RawSetInt(i, lua.Nil()))
	}
	_, _, hasMore, err := l.table.Next(lua.Nil())
	return err == nil && !hasMore && must(s.state.Metatable(l.table.Value())) == nil
}
