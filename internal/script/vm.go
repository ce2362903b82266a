package script

import (
	_ "embed"
	"errors"
	"log/slog"
	"runtime/debug"
	"time"

	lua "github.com/mmcdole/lunar"
	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/script/lib"
	"github.com/harrowgate/tappet/internal/script/sandbox"
)

// A Host runs a script's commands. It cannot be interrupted, and must not keep their arguments.
type Host interface {
	// Call returns a command's reply, which need last only until the next call. The script can
	// handle an error reply. An err ends the script, whatever that does to catch it.
	Call(args [][]byte, v resp.Version) (reply []byte, err error)
	// Permits reports whether the script's user may use a command, and whether there is such a command.
	Permits(name []byte) (permitted, known bool)
}

// A Run is one use of a script.
type Run struct {
	Script     *Script
	Keys, Args [][]byte
	Host       Host
	Version    resp.Version // The protocol of the client, which is to get the reply.
}

// A VM runs one script at a time. No run can see anything of an earlier one.
type VM struct {
	log     *slog.Logger
	logRate *rate.Limiter

	sandbox *sandbox.Sandbox // It is made when it is needed, and dropped when it is worn.
	driver  lua.Value
	run     run
}

// A run is a Run in progress.
type run struct {
	Run
	calling resp.Version // The protocol in which the script gets its commands' replies.
	inHost  bool
	reply   []byte // What the script has yet to read of a command's reply.

	out     []byte // The script's own reply, after what the caller had written before it.
	outMax  int
	failure error

	// These are reused by every command.
	args    [][]byte
	argText []byte
	values  []lua.Value
}

var (
	//go:embed redis.lua
	redisSource  string
	redisLibrary = sandbox.NewLibrary(redisSource)
)

// NewVM returns a VM whose scripts may write ten lines a second to the log.
func NewVM(log *slog.Logger) *VM { return &VM{log: log, logRate: rate.NewLimiter(10, 100)} }

// Run appends the script's reply to out, and takes the time that it needs from timeLeft. If the script raises
// an error or passes a limit, Run returns that in the words of a reply, and the caller should undo the script's commands.
// An error that the script merely returns is an ordinary reply.
func (vm *VM) Run(out []byte, r Run, timeLeft *time.Duration) (_ []byte, err error) {
	if r.Script.Err != nil {
		return nil, r.Script.Err
	}
	if vm.sandbox == nil {
		vm.sandbox = sandbox.New()
		lib.Install(vm.sandbox)
		vm.driver = vm.sandbox.Install(redisLibrary, vm.natives())
	}
	vm.run.Run, vm.run.calling, vm.run.out, vm.run.outMax = r, resp.V2, out, len(out)+replyBytesMax
	defer vm.finish(&err)
	if err := vm.sandbox.Run(vm.driver, r.Script.program, timeLeft); err != nil {
		return nil, err
	} else if vm.run.failure != nil {
		return nil, vm.run.failure
	}
	return vm.run.out, nil
}

// finish lets a fault in the Lua engine cost only the script that met it. A fault in the store must end the process.
func (vm *VM) finish(err *error) {
	if vm.run.inHost {
		return
	}
	fault := recover()
	if fault != nil {
		*err = errors.New("ERR the Lua engine failed, and the script changed nothing; see the node's log")
		if vm.logRate.Allow() {
			vm.log.Error("the Lua engine failed", "script", vm.run.Script.SHA, "fault", fault, "stack", string(debug.Stack()))
		}
	}
	if fault != nil || vm.sandbox.Worn() {
		vm.sandbox = nil
	}
	const keptMax = 4 << 10
	if r := &vm.run; cap(r.args)+cap(r.argText)+cap(r.values) > keptMax {
		*r = run{}
	} else {
		*r = run{args: r.args, argText: r.argText, values: r.values}
	}
}

func (vm *VM) natives() sandbox.Natives {
	r := &vm.run
	return sandbox.Natives{
		"keys":      func(f lua.Frame) lua.Outcome { return r.returnStrings(f, r.Keys) },
		"arguments": func(f lua.Frame) lua.Outcome { return r.returnStrings(f, r.Args) },
		"call":      r.call, "take": r.take, "setresp": r.setVersion, "permits": r.permits,
		"put": r.put, "putSpecial": r.putSpecial, "raise": r.raise, "tooDeep": tooDeep,
		"sha1hex": sha1hex, "log": vm.writeLog,
	}
}

func sha1hex(f lua.Frame) lua.Outcome {
	s, _ := f.CoerceString(0)
	return f.ReturnString(Sum([]byte(s)).String())
}

// writeLog takes one of Redis's four levels, and the words of a message.
func (vm *VM) writeLog(f lua.Frame) lua.Outcome {
	n, _ := f.Number(0)
	level := []slog.Level{slog.LevelDebug, slog.LevelDebug, slog.LevelInfo, slog.LevelWarn}[int(n)]
	if !vm.log.Enabled(f.Context(), level) || !vm.logRate.Allow() {
		return f.Return()
	}
	message, _ := f.CoerceString(1)
	for i := 2; i < f.ArgumentCount() && len(message) < messageBytesMax; i++ {
		word, _ := f.CoerceString(i)
		message += " " + word
	}
	vm.log.Log(f.Context(), level, "a script says", "script", vm.run.Script.SHA, "message", shorten(message))
	return f.Return()
}

// messageBytesMax bounds an error, or a line of the log. Either may quote a script's strings.
const messageBytesMax = 2 << 10

func shorten(message string) string {
	if len(message) > messageBytesMax {
		return message[:messageBytesMax] + "..."
	}
	return message
}
