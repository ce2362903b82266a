package script

import (
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/script/lib"
	"github.com/harrowgate/tappet/internal/script/lua"
)

var environment = sync.OnceValue(func() *lua.Environment {
	redis := redisLibrary()
	return lib.NewEnvironment(lua.Fields{"redis": redis, "server": redis})
})

// A vm is an interpreter that can run commands. It runs one script at a time, and no run can see anything of an earlier one.
type vm struct {
	*lua.State
	script    *Script
	eval      *command.Eval
	inCommand bool

	// Every command reuses these.
	args [][]byte
	text []byte
}

var idle = sync.Pool{New: func() any {
	m := new(vm)
	m.State = lua.NewState(environment(), m)
	return m
}}

func vmOf(s *lua.State) *vm { return s.Host.(*vm) }

var errEngine = errors.New("ERR the Lua engine failed, and the script changed nothing; see the node's log")

// run lets a fault in the interpreter cost only the script that met it. A fault in the store must end the process.
func (m *vm) run(s *Script, e *command.Eval, allowed time.Duration) (took time.Duration, err error) {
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
	took, err = m.Run(allowed, func() {
		if raised := m.Protect(m.evaluate); raised != nil {
			m.Stop(m.describe(raised))
		}
	})
	returned = true
	return took, err
}

func (m *vm) evaluate() {
	m.SetGlobal("KEYS", m.listOf(m.eval.Keys))
	m.SetGlobal("ARGV", m.listOf(m.eval.Args))
	m.put(m.Call(m.Load(m.script.program)).At(0), 1)
}

func (m *vm) release() {
	const keptMax = 4 << 10
	if m.script, m.eval = nil, nil; cap(m.args)+cap(m.text) > keptMax {
		m.args, m.text = nil, nil
	}
	idle.Put(m)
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
