package front

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/front/survey"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func init() {
	register(row{Row: named("tappet", -2), role: security.Admin, use: useOfVerb, slow: administer})
}

// A task is what a command that runs off the loop may use.
type task struct {
	*Server
	session     uint64
	credentials *Credentials
	login       security.Login
	standing
	actor     actor
	version   resp.Version
	cameRound bool // See Sender.
	flushes   bool
	call      *call // It is only for learning whether the client still waits.
}

func (c *conn) spawn(cmd *row, args [][]byte) {
	k := c.newCall()
	if !k.admitTask(cmd) {
		k.Refuse(errOverdue)
		k.done = true
		c.push(k)
		return
	}
	t := task{
		Server: c.server, session: c.session, credentials: c.credentials, login: c.login, standing: c.standing, actor: c.actor(), version: c.version,
		cameRound: c.isFromNode(), flushes: flushes(cmd), call: k,
	}
	c.sentWrite = c.sentWrite || t.flushes
	args = slices.Clone(args)
	k.alone, k.isTask = true, true
	for i, arg := range args {
		args[i] = bytes.Clone(arg)
		k.bytes += len(arg)
	}
	c.push(k)
	c.loop.chargeBytes(max(0, surveyWeight-cmd.weight)) // Its work is off the loop, and would be free if it has no weight.
	go func() {
		text, err := t.run(cmd, args)
		switch {
		case err != nil:
			text = resp.AppendError(nil, err.Error())
		case text == nil:
			text = k.version.AppendItem(nil, reply.Item{Kind: reply.Null})
		}
		k.text = text
		c.loop.post(func(in *inbox) { in.finished = append(in.finished, k) })
	}()
}

// finishTask runs on the loop. A long list of keys may wait for a slow reader, so it needs room as the store's replies do.
func (k *call) finishTask() {
	if k.weight > 0 && len(k.text) > survey.PageBytesMax && !k.Spend(len(k.text)) {
		k.text = resp.AppendError(nil, errRepliesWaiting)
	}
	k.Answered(nil)
}

// useOfVerb does not name a verb that is unknown, since that may be anything.
func useOfVerb(s *Server, args [][]byte) (name string, use VerbUse) {
	verb := strings.ToLower(string(args[1]))
	if s.config.Admin[verb] == nil {
		return "tappet", VerbUse{Duty: security.Monitor, Routine: true}
	}
	if s.config.UseOfVerb != nil {
		use = s.config.UseOfVerb(verb, bytes.Join(args[2:], nil))
	}
	return "tappet|" + verb, use
}

// administer is `TAPPET verb [argument]`.
func administer(t task, args [][]byte) ([]byte, error) {
	work := t.config.Admin[strings.ToLower(string(args[1]))]
	if work == nil || len(args) > 3 {
		return appendUnknownSubcommand(nil, args, strings.Join(slices.Sorted(maps.Keys(t.config.Admin)), ", ")), nil
	}
	var argument []byte
	if len(args) == 3 {
		argument = args[2]
	}
	result, err := work(t.tasks, argument)
	var text []byte
	if bulky, ok := result.(encoding.BinaryMarshaler); ok && err == nil {
		text, err = bulky.MarshalBinary()
	} else if err == nil {
		text, err = json.Marshal(result)
	}
	if err != nil {
		return nil, fmt.Errorf("ERR %w", err)
	}
	return resp.AppendBulk(nil, text), nil
}
