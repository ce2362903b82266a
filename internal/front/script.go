package front

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/script"
)

// forRole lets a user who may only read send EVAL, as in Redis. Only the script's writes then fail.
func (cmd *row) forRole(role security.Role) *row {
	const writingScript = command.Scripted | command.Write
	if role == security.ReadOnly && cmd.Flags&writingScript == writingScript {
		return commands[cmd.Name+"_ro"]
	}
	return cmd
}

// add appends a command to a batch, along with the scripts that it names. It may change args.
func (l *loop) add(b *command.Batch, row *command.Row, args [][]byte) (err error) {
	switch {
	case row.Flags&command.Scripted == 0:
	case row.Name == "script":
		err = l.manageScripts(b, args)
	case row.CallsFunction():
		err = l.attachFunction(b, args[1])
	case strings.HasPrefix(row.Name, "evalsha"):
		err = l.attachBySHA(b, args[1:2])
	default:
		err = l.attachBySource(b, &args[1])
		row = commands["evalsha"+strings.TrimPrefix(row.Name, "eval")].Row
	}
	b.Add(row, args)
	return err
}

// attach gives the batch a script, and the time that the cluster allows.
func (l *loop) attach(b *command.Batch, s *script.Script) error {
	if member := l.server.member.Load(); member != nil {
		b.ScriptTime = member.view().Map.Settings.ScriptTimeMax()
	}
	return b.Attach(s)
}

// attachFunction passes over a name that no function could have.
func (l *loop) attachFunction(b *command.Batch, name []byte) error {
	if len(name) > command.FunctionNameBytesMax {
		return nil
	}
	return l.attach(b, l.server.scripts.function(name, l.server.config.Log))
}

// checkScript refuses a lone EVALSHA whose text a plain address lacks, so that the client sends it. The leader may have the script,
// but only its text shows what it must keep order with. One that has a token goes on, since it may have run already.
func (k *call) checkScript() error {
	if k.conn.server.isPlain() && strings.HasPrefix(k.conn.latest.Name, "evalsha") && len(k.Scripts()) == 0 && !k.HasToken() {
		return command.Failure(command.NoSuchScript.String())
	}
	return nil
}

// manageScripts does the part of SCRIPT that needs the cache. The command itself then only gives the reply.
func (l *loop) manageScripts(b *command.Batch, args [][]byte) error {
	verb, _ := command.ScriptVerb(args)
	switch verb {
	case "load":
		b.CountLoaded(args[2])
		return l.attachBySource(b, &args[2])
	case "exists", "show":
		return l.attachBySHA(b, args[2:])
	case "flush":
		l.server.scripts.flush()
	}
	return nil
}

// attachBySHA passes over the scripts that this node lacks.
func (l *loop) attachBySHA(b *command.Batch, shas [][]byte) error {
	for i := range shas {
		s := l.server.scripts.get(shas[i])
		if s == nil {
			shas[i] = bytes.ToLower(shas[i])
			s = l.server.scripts.get(shas[i])
		}
		if s == nil {
			continue
		}
		if err := l.attach(b, s); err != nil {
			return err
		}
	}
	return nil
}

// attachBySource replaces a script's source with its SHA.
func (l *loop) attachBySource(b *command.Batch, source *[]byte) error {
	s, err := l.server.scripts.load(*source, l.server.config.Log)
	if err != nil {
		return err
	}
	*source = []byte(s.SHA())
	return l.attach(b, s)
}

// A core lets one goroutine work at a time, so that all clients together take no more than one of the machine's.
type core chan struct{}

// coreWaitMax bounds the wait for a core, and so the number of calls that closed connections can leave waiting.
const coreWaitMax = time.Second

var compiler, longCompiler, interpreter, describer = make(core, 1), make(core, 1), make(core, 1), make(core, 1)

// compilerFor keeps short scripts from waiting behind a flood of long ones, each of which can take a tenth of a second.
func compilerFor(b *command.Batch) core {
	const shortBytesMax = 4 << 10
	if b.SourceBytes() > shortBytesMax {
		return longCompiler
	}
	return compiler
}

// run reports whether the work had its turn.
func (c core) run(work func()) bool {
	select {
	case c <- struct{}{}:
		work()
		<-c
		return true
	case <-time.After(coreWaitMax):
		return false
	}
}

func isUncompiled(s command.Script) bool { return !s.Compiled() }

// needsPreparing reports whether a batch that names so many keys has work to do that would hold up the loop.
func needsPreparing(b *command.Batch, keys int) bool {
	return b.Flags()&command.Scripted != 0 && (keys == 0 && !b.CallsFunctions() || b.Stateless() || slices.ContainsFunc(b.Scripts(), isUncompiled))
}

// prepare compiles a call's scripts on a goroutine, while the connection runs nothing else. Scripts that declare no keys run
// there too. If one then uses a key after all, it has done nothing yet, and starts again in that key's slot.
// One that has only drawn a random number starts again in any slot.
func (c *conn) prepare(k *call, keys int) {
	k.alone, k.bytes = true, k.SourceBytes()
	c.push(k)
	batch, mayCompile := k.Batch, c.server.mayCompile()
	if member := c.server.member.Load(); member != nil && keys == 0 && batch.Database() == 0 {
		batch.Slot = slotLedHere(member.view())
	}
	go func() {
		ready := !slices.ContainsFunc(batch.Scripts(), isUncompiled) || mayCompile && compilerFor(&batch).run(func() {
			for _, s := range batch.Scripts() {
				_ = s.Compile() // Running the script gives the error.
			}
		})
		var text []byte
		hadRoom := true
		run := func() { text, hadRoom = k.appendStateless(nil, &batch, k) }
		switch {
		case ready && batch.Stateless():
			ready = describer.run(run)
		case ready && keys == 0 && batch.OnlyScriptsUseData() && !batch.CallsFunctions():
			ready = interpreter.run(run)
			keys = 1
		}
		c.loop.post(func(in *inbox) {
			in.prepared = append(in.prepared, preparation{k, ready && hadRoom, text, batch.Slot, keys})
		})
	}()
}

// A preparation is what prepare or awaitsStart leaves for the loop.
type preparation struct {
	call  *call
	ready bool   // It got the cores and the memory that it needed.
	text  []byte // This is the whole reply, if the store has no part in it.
	slot  uint16
	keys  int
}

func (p preparation) finish() {
	k, c := p.call, p.call.conn
	k.alone, k.Slot, k.text = k.watch == getsTicket, p.slot, p.text
	for _, s := range k.Scripts() {
		c.server.scripts.reweigh(s)
	}
	unused := max(0, k.replyBytes-len(k.text))
	k.replyBytes -= unused
	c.replies.Hold(-unused)
	if p.text != nil || c.phase == closed {
		uncounted := len(k.text) - k.replyBytes
		k.bytes += uncounted
		c.hold(budget.Calls, uncounted)
		k.Answered(nil)
		return
	}
	c.loop.enqueue(c)
	if p.ready {
		c.dispatch(k, p.keys)
		return
	}
	c.enrol(k)
	k.TurnAway(group.Busy)
}
