package sandbox

import lua "github.com/mmcdole/lunar"

// A list is a global table that holds some strings for the length of one run.
// To make a new one each time was most of a short script's garbage, so it is emptied and used again.
// A script that might change it gets a copy, since a table keeps traces of all that it has held.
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

// empty reports whether the list can be used again.
func (l *list) empty() bool {
	if l.filled > listedMax {
		return false
	}
	for ; l.filled > 0; l.filled-- {
		check(l.table.RawSetInt(l.filled, lua.Nil()))
	}
	return true
}
