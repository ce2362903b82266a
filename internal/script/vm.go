package script

import (
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/script/lib"
	"github.com/harrowgate/tappet/internal/script/lua"
)

// These are the inputs of a run. A function has no globals for them, and they only keep its values alive.
const keysInput, argsInput, callbackInput = 0, 1, 2

var environment = sync.OnceValue(func() *lua.Environment {
	globals, redis := lib.Globals(), redisFunctions.Table(redisConstants)
	globals["redis"], globals["server"] = redis, redis
	globals["KEYS"], globals["ARGV"] = lua.Input(keysInput), lua.Input(argsInput)
	return lua.NewEnvironment("user_script", globals)
})

// A vm is a machine that can reach the store. It runs one script at a time.
type vm struct {
	*lua.Machine
	running

	// Every command reuses these.
	args [][]byte
	text []byte
}

// running is what lasts for one run.
type running struct {
	script    *Script
	eval      *command.Eval
	libraries lib.State
	inCommand bool
	// register is set while the top level of a library runs. The strings that it is given do not last.
	register func(_ command.Function, callback lua.Value)
}

func (m *vm) Libraries() *lib.State { return &m.libraries }

// Seed is never called while a library is being loaded, which has no math.
func (m *vm) Seed() uint64 { return m.eval.Random() }

// machines keeps vms between runs, since making one takes as long as dozens of short scripts.
var machines = sync.Pool{New: func() any {
	m := new(vm)
	m.Machine = lua.NewMachine(m)
	return m
}}

var errEngine = errors.New("ERR the Lua engine failed, and the script changed nothing; see the node's log")

// run lets a fault in the Lua engine cost only the script that met it. A fault in a command is left to its runner, which undoes the whole request.
func (m *vm) run(s *Script, e *command.Eval, env *lua.Environment, allowed time.Duration, body func()) (took time.Duration, err error) {
	m.script, m.eval = s, e
	returned := false
	defer func() {
		if returned {
			m.release()
		} else if !m.inCommand {
			took, err = allowed, errEngine
			s.say(slog.LevelError, "the Lua engine failed", "fault", recover(), "stack", string(debug.Stack()))
		}
	}()
	took, err = m.Run(env, allowed, body)
	returned = true
	return took, err
}

// evaluate makes the reply of a result, or of an error in the script or function that has the name.
func (m *vm) evaluate(name string, compute func() lua.Value) {
	var result lua.Value
	if failure, failed := m.Try(func() { result = compute() }); failed {
		m.Stop(m.describe(name, failure))
	}
	m.put(result, 1)
}

func (m *vm) setInputs() (keys, args lua.Value) {
	keys = m.list(m.eval.Keys)
	m.SetInput(keysInput, keys)
	args = m.list(m.eval.Args)
	m.SetInput(argsInput, args)
	return keys, args
}

// list does not copy the words, which stay as they are until the run ends.
func (m *vm) list(words [][]byte) lua.Value {
	t := m.NewTable(len(words), 0)
	for i, word := range words {
		m.CheckLength(len(word))
		m.SetAt(t, i+1, lua.Borrow(word))
	}
	return t.Value()
}

// describe returns the reply for an error that the script has not caught.
func (m *vm) describe(name string, f lua.Failure) error {
	text, place := m.textOf(f), ""
	if f.Line != 0 {
		place = ", on @" + m.Chunk() + ":" + strconv.Itoa(f.Line)
	}
	return errors.New(oneLine.Replace(shorten(text)) + " script: " + name + place + ".")
}

func (m *vm) textOf(f lua.Failure) string {
	if t := f.Value.Table(); t == nil {
		return "ERR " + lib.Show(m.Machine, f.Value).Text()
	} else if own := t.Field("err"); own.IsText() {
		return lib.Show(m.Machine, own).Text()
	}
	return "ERR unknown error"
}

func (m *vm) release() {
	const keptMax = 4 << 10
	m.running = running{}
	if cap(m.args)+cap(m.text) > keptMax {
		m.args, m.text = nil, nil
	}
	machines.Put(m)
}

// logRate keeps scripts from filling the disk, by letting them write ten lines a second in all.
var logRate = rate.NewLimiter(10, 100)

func (s *Script) say(level slog.Level, message string, details ...any) {
	if ctx := context.Background(); s.log.Enabled(ctx, level) && logRate.Allow() {
		s.log.With("script", s.sha).Log(ctx, level, message, details...)
	}
}

// messageBytesMax bounds an error, or a line of the log. Either may quote a script's strings.
const messageBytesMax = 2 << 10

func shorten(message string) string {
	if len(message) > messageBytesMax {
		return message[:messageBytesMax] + "..."
	}
	return message
}
