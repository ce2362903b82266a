package lib

import (
	"sort"

	"github.com/harrowgate/tappet/internal/script/lua"
)

var tableNatives = lua.Natives{
	"concat": concat, "insert": insert, "remove": remove, "sort": sortList, "maxn": highestKey, "foreach": forEach, "foreachi": forEachItem,
	"getn": func(s *lua.State, args lua.Args) []lua.Value { return s.Return(lua.Int(s.TableArg(args, 0).Len())) },
}

func concat(s *lua.State, args lua.Args) []lua.Value {
	t, separator, text := s.TableArg(args, 0), "", make([]byte, 0, 256)
	if !args.At(1).IsNil() {
		separator = s.StringArg(args, 1)
	}
	for i, last := intArg(s, args, 2, 1), intArg(s, args, 3, t.Len()); i <= last; i++ {
		v := t.Get(lua.Int(i))
		if !v.IsText() {
			s.Fail("invalid value (%s) at index %d in table for 'concat'", v.Kind(), i)
		}
		if text = v.AppendTo(text); i < last {
			text = append(text, separator...)
		}
		s.CheckLength(len(text))
		s.Spend(itemFuel)
	}
	return s.Return(s.NewBytes(text))
}

// itemFuel is the cost of reading or writing one small value.
const itemFuel = 64

func move(s *lua.State, t *lua.Table, to, from int) {
	s.Spend(itemFuel)
	s.Set(t, lua.Int(to), t.Get(lua.Int(from)))
}

func insert(s *lua.State, args lua.Args) []lua.Value {
	t := s.TableArg(args, 0)
	at := t.Len() + 1
	if len(args) == 3 {
		at = int(int32(s.IntArg(args, 1)))
		for i := t.Len(); i >= at; i-- {
			move(s, t, i+1, i)
		}
	} else if len(args) != 2 {
		s.Fail("wrong number of arguments to 'insert'")
	}
	s.Set(t, lua.Int(at), args[len(args)-1])
	return nil
}

func remove(s *lua.State, args lua.Args) []lua.Value {
	t := s.TableArg(args, 0)
	at, last := intArg(s, args, 1, t.Len()), t.Len()
	if at < 1 || at > last {
		return nil
	}
	list := t.List() // A library has none.
	removed := list[at-1]
	s.Spend(4 * copy(list[at-1:], list[at:]))
	list[last-1] = lua.Nil
	return s.Return(removed)
}

// sortList sorts a copy, since the function that compares may change the table.
func sortList(s *lua.State, args lua.Args) []lua.Value {
	t, less := s.TableArg(args, 0), s.Less
	if !args.At(1).IsNil() {
		by := s.Arg(args, 1, lua.FunctionKind)
		less = func(x, y lua.Value) bool { return s.Call(by, x, y).At(0).IsTrue() }
	}
	copied := s.NewTable(t.Len(), 0)
	for _, v := range t.List() {
		s.Append(copied, v)
	}
	list := copied.List()
	sort.Slice(list, func(i, j int) bool {
		s.Step()
		return less(list[i], list[j])
	})
	for i, v := range list {
		s.Set(t, lua.Int(i+1), v)
	}
	return nil
}

func highestKey(s *lua.State, args lua.Args) []lua.Value {
	highest := 0.0
	for key := range s.Pairs(s.TableArg(args, 0)) {
		if key.Kind() == lua.NumberKind {
			highest = max(highest, key.Float())
		}
	}
	return s.Return(lua.Number(highest))
}

func forEach(s *lua.State, args lua.Args) []lua.Value {
	t, f := s.TableArg(args, 0), s.Arg(args, 1, lua.FunctionKind)
	for key, v := range s.Pairs(t) {
		if result := s.Call(f, key, v).At(0); !result.IsNil() {
			return s.Return(result)
		}
	}
	return nil
}

func forEachItem(s *lua.State, args lua.Args) []lua.Value {
	t, f := s.TableArg(args, 0), s.Arg(args, 1, lua.FunctionKind)
	for i := range t.Len() {
		if result := s.Call(f, lua.Int(i+1), t.Get(lua.Int(i+1))).At(0); !result.IsNil() {
			return s.Return(result)
		}
	}
	return nil
}
