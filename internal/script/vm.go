package script

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"log/slog"
	"runtime/debug"
	"time"

	lua "github.com/mmcdole/lunar"
	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/script/lib"
	"github.com/harrowgate/tappet/internal/script/sandbox"
)

// A vm is a sandbox with Redis's libraries. It runs one script at a time, and no run can see anything of an earlier one.
type vm struct {
	sandbox *sandbox.Sandbox
	driver  lua.Value
	running

	// Every command reuses these.
	args   [][]byte
	text   []byte
	values []lua.Value
}

// running is what lasts for one run.
type running struct {
	script    *Script
	eval      *command.Eval
	inCommand bool
	unread    reply.Cursor // This is the rest of the last command's reply.
	failure   error
}

var (
	//go:embed redis.lua
	redisSource  string
	redisLibrary = sandbox.NewLibrary(redisSource)
)

// idle keeps vms between runs, since making one takes as long as a hundred short scripts.
// A sync.Pool would make one for each core that a loop ever runs on, and each may hold a full heap of garbage.
var idle = make(chan *vm, 4)

func takeVM() *vm {
	select {
	case m := <-idle:
		return m
	default:
	}
	m := &vm{sandbox: sandbox.New()}
	lib.Install(m.sandbox)
	m.driver = m.sandbox.Install(redisLibrary, sandbox.Natives{
		"call": m.call, "fails": m.fails, "take": m.take, "gathered": m.gathered, "setresp": m.setVersion, "permits": m.permits,
		"put": m.put, "putArray": m.putArray, "putSpecial": m.putSpecial, "raise": m.raise, "tooDeep": tooDeep,
		"sha1hex": sha1hex, "log": m.writeLog,
	})
	return m
}

var errEngine = errors.New("ERR the Lua engine failed, and the script changed nothing; see the node's log")

// run lets a fault in the Lua engine cost only the script that met it. A fault in a command is left to its runner, which undoes the whole request.
func (m *vm) run(s *Script, e *command.Eval, allowed time.Duration) (took time.Duration, err error) {
	m.running = running{script: s, eval: e}
	returned := false
	defer func() {
		if returned {
			m.release()
		} else if !m.inCommand {
			took, err = allowed, errEngine
			s.say(slog.LevelError, "the Lua engine failed", "fault", recover(), "stack", string(debug.Stack()))
		}
	}()
	took, err = m.sandbox.Run(m.driver, s.program, e.Keys, e.Args, allowed)
	returned = true
	return took, cmp.Or(err, m.failure)
}

func (m *vm) release() {
	const keptMax = 4 << 10
	if m.sandbox.Worn() {
		return
	}
	m.running = running{}
	if cap(m.args)+cap(m.text) > keptMax {
		m.args, m.text = nil, nil
	}
	select {
	case idle <- m:
	default:
	}
}

func sha1hex(f lua.Frame) lua.Outcome {
	s, _ := f.CoerceString(0)
	sha := Sum([]byte(s))
	return f.ReturnString(string(sha[:]))
}

// writeLog takes one of Redis's four levels, and the words of a message.
func (m *vm) writeLog(f lua.Frame) lua.Outcome {
	n, _ := f.Number(0)
	level := []slog.Level{slog.LevelDebug, slog.LevelDebug, slog.LevelInfo, slog.LevelWarn}[int(n)]
	message, _ := f.CoerceString(1)
	for i := 2; i < f.ArgumentCount() && len(message) < messageBytesMax; i++ {
		word, _ := f.CoerceString(i)
		message += " " + word
	}
	m.script.say(level, "a script says", "message", shorten(message))
	return f.Return()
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
