package sandbox

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	lua "github.com/mmcdole/lunar"

	"github.com/harrowgate/tappet/internal/script/rewrite"
)

// SourceBytesMax bounds a program's source, and so the time that it takes to compile, which cannot be interrupted.
const SourceBytesMax = 128 << 10

// ErrSource is for a longer one.
var ErrSource = errors.New("ERR the script is too large, as the limit is 128 KiB")

// programName is what Redis calls a script in errors.
const programName = "user_script"

// A Program is a user's source, compiled with polls. Sandboxes may share it.
type Program struct {
	prototype    *lua.Prototype
	bytes        int
	changesLists bool // See rewrite.Script.
}

// HeldBytes returns the memory that the program takes. That can be anything up to 70 times its source.
func (p *Program) HeldBytes() int { return p.bytes }

// Compile takes about 50 µs for each KiB of ordinary source, and 0.1 s at worst.
func Compile(source string) (_ *Program, err error) {
	if len(source) > SourceBytesMax {
		return nil, ErrSource
	}
	defer func() {
		if fault := recover(); fault != nil { // No input may end the node, even if the rewriter and Lunar disagree about it.
			err = fmt.Errorf("unsupported syntax: %v", fault)
		}
	}()
	polled, err := rewrite.AddPolls(source, func(source string) error {
		_, err := lua.Compile("@"+programName, source)
		return err
	})
	if err != nil {
		return nil, err
	}
	chunk := enclose(polled, func(global string) bool {
		return polled.OnlyReads(global) && !(polled.ChangesLists && (global == "KEYS" || global == "ARGV"))
	})
	prototype, err := lua.Compile("@"+programName, chunk)
	if err != nil { // The copies may have taken it past Lua's limits on locals and upvalues.
		prototype, err = lua.Compile("@"+programName, enclose(polled, func(string) bool { return false }))
	}
	if err != nil {
		return nil, err
	}
	return &Program{prototype, len(chunk) + weigh(prototype), polled.ChangesLists}, nil
}

// weigh returns what compiled code adds to an empty heap, and a quarter more because Go rounds up what it allocates.
func weigh(code *lua.Prototype) int {
	state := must(lua.New(lua.Options{}))
	defer state.Close()
	empty := must(state.HeapBytes())
	must(state.LoadPrototype(code))
	return int(must(state.HeapBytes())-empty) * 5 / 4
}

// These globals are used most. A program keeps a local copy of each that it only reads, which is several times quicker.
var constantGlobals = strings.Fields("KEYS ARGV redis cjson string table math tonumber tostring type ipairs pairs unpack")

// enclose returns a chunk that takes what the rewritten script calls, and returns the script as a function. All that it adds is on the first and last lines.
func enclose(script rewrite.Script, copies func(global string) bool) string {
	head := "local " + strings.Join([]string{rewrite.Guard, rewrite.Call, rewrite.Reply, rewrite.Fails, rewrite.Helpers}, ",") + "=... "
	for _, name := range constantGlobals {
		if copies(name) {
			head += "local " + name + "=" + name + " "
		}
	}
	head += "return function("
	if script.OnlyReads("...") { // Lua 5.1 makes a table of the arguments in every call of a function that does not use its dots.
		head += "...) do local _=... end "
	} else {
		head += ") "
	}
	return head + script.Source + "\nend"
}

// A Library is our own Lua. It gets no polls, so each of its loops must call Go.
type Library func() *lua.Prototype

// NewLibrary compiles source when it is first needed.
func NewLibrary(source string) Library {
	return sync.OnceValue(func() *lua.Prototype { return must(lua.Compile("=library", source)) })
}
