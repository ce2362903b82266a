package front

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// A row is a command as a connection sees it. Most are package command's, and go to the store.
// Those about the connection or the node have one of the two functions below.
type row struct {
	*command.Row
	role   security.Role // The least that may send it.
	weight int           // Its weight in the window, if that is more than its size shows. It may then be no larger.

	// use, if set, describes an admin's command that a user with a duty may be allowed. See checkUse.
	use func(s *Server, args [][]byte) (name string, _ VerbUse)
	// needsAllKeys marks a command whose reply would be of no use without the keys that a user may not see.
	needsAllKeys bool

	// local appends its reply to b, at once.
	local func(c *conn, args [][]byte, b []byte) []byte
	// slow makes its reply on a goroutine, while the connection runs nothing else. No reply at all stands for a null.
	slow func(t task, args [][]byte) ([]byte, error)
	// ofProcess marks such a command that is about the process, and so needs no cluster.
	ofProcess bool
	// subscribes changes the connection's subscriptions, and gives it one more call unless it returns an error.
	subscribes func(c *conn, args [][]byte) error

	route route // If it may publish, this says how.

	subcommands map[string]*row // Only those that need rows of their own.
	inDatabase  *row            // If it is set, it takes this one's place in a numbered database.
}

// runsAlone reports whether the command waits for all the replies before it, and the next command for its reply.
func (r *row) runsAlone() bool {
	return r.slow != nil || r.subscribes != nil || r.Name == "watch" || r.Name == "reset"
}

// commands begins with the store's rows. Each family of front's own commands registers its rows, in its own file.
var commands = storeRows()

func storeRows() map[string]*row {
	rows := map[string]*row{}
	for r := range command.Rows() {
		rows[r.Name] = &row{Row: r, role: roleFor(r.Flags), route: routeOf(r)}
	}
	return rows
}

func named(name string, arity int) *command.Row { return &command.Row{Name: name, Arity: arity} }

// register adds rows, in any order. A subcommand is named as in "client|list".
// If the store has a command of the same name, that one still serves the numbered databases.
func register(rows ...row) {
	for _, r := range rows {
		name, subcommand, isSubcommand := strings.Cut(r.Name, "|")
		known := cmp.Or(commands[name], new(row))
		if isSubcommand {
			if known.subcommands == nil {
				known.subcommands = map[string]*row{}
			}
			known.subcommands[subcommand], commands[name] = &r, known
			continue
		}
		if known.Row != nil {
			r.inDatabase = known
		}
		r.subcommands, commands[name] = known.subcommands, &r
	}
}

// rowOf returns nil for a command that is unknown.
func rowOf(args [][]byte) *row {
	var w command.Word
	cmd := commands[string(w.Of(args[0]))]
	if cmd == nil || cmd.subcommands == nil || len(args) < 2 {
		return cmd
	}
	return cmp.Or(cmd.subcommands[string(w.Of(args[1]))], cmd)
}

const (
	ok = "+OK\r\n"

	errNoAuth    = "NOAUTH Authentication required."
	errNoCluster = "CLUSTERDOWN this node is starting, or belongs to no cluster yet; found one with `tappet init`"

	errNotFirst command.Failure = "UNCERTAIN FIRST needs this connection's ticket and a token later than its last, or it may be a copy; resend it without FIRST"
)

// accept takes one command of so many bytes, and reports false if it must wait for earlier ones, or for room in the window.
func (c *conn) accept(args [][]byte, bytes int) bool {
	cmd := rowOf(args).in(c.database)
	c.awaitsTail = cmd != nil && (cmd.runsAlone() && c.head != nil || cmd.route != 0 && c.changesRoute(cmd.route))
	if c.awaitsTail {
		return false
	}
	if cmd == nil {
		c.loop.commands.Add(1)
		c.unsupported(args[0])
		return true
	}
	if c.needsFirstLoop = cmd.subscribes != nil && c.loop.room == nil; c.needsFirstLoop || c.putsOff(cmd) || c.waitsForLogin(cmd, args) {
		return false
	}
	cmd = cmd.forRole(c.rights.Role)
	p := &c.loop.parsed
	defer p.Clear()
	parseErr := p.Parse(cmd.Row, args)
	roams := parseErr == nil && c.roams(p)
	if c.awaitsTail = parseErr == nil && c.mayOvertake(p, roams); c.awaitsTail {
		return false
	}
	weight := c.weigh(cmd, p, bytes)
	large := c.loop.isLarge(weight)
	if large {
		c.group = c.groupOf(p)
	}
	if c.hasNoPlace = large && !c.claimRoom(weight); c.hasNoPlace && !c.isOverdue() {
		c.shutOut = weight
		return false
	}
	defer c.leaveWindow()
	c.loop.commands.Add(1)
	c.latest = p.Row
	if roams {
		c.noteRoaming(p)
	}
	err := cmp.Or(c.permit(cmd, p, parseErr == nil, bytes), parseErr)
	if err == nil {
		c.noteQueue(p)
		err = c.run(cmd, p)
	}
	if err != nil {
		c.reject(p.Row, err)
	} else {
		c.nameCall()
	}
	if k := c.tail; !k.done {
		if !k.MayWait() { // It would keep its part of the window for as long as it waits.
			k.weight, k.large, k.lane = weight, large, c.group
			k.countWeight(+1)
		}
		c.loop.chargeBytes(max(weight, k.bytes))
	}
	return true
}

// permit returns why this connection may not send the command. It looks at the arguments only if they are well formed.
func (c *conn) permit(cmd *row, p *command.Parsed, wellFormed bool, bytes int) error {
	if p.First && !c.admitFirst(p) { // This comes before any refusal that a copy might be spared.
		return errNotFirst
	}
	switch err := c.authorize(cmd, p, wellFormed); {
	case err != nil:
		return err
	case c.wouldCache(p.Row):
		return errCaching
	case cmd.weight > 0 && bytes > cmd.weight: // It would fill the window for as long as it asks group after group.
		return fmt.Errorf("ERR the '%s' command may be at most %d KiB", cmd.Name, cmd.weight>>10)
	}
	return nil
}

// run gives the connection one more call, unless it returns an error.
func (c *conn) run(cmd *row, p *command.Parsed) error {
	if err := c.checkCluster(cmd, p.Args); err != nil {
		return err
	}
	switch {
	case c.onlySubscribes() && c.runSubscribed(cmd, p.Args):
	case isExec(p.Row):
		return c.exec(p)
	case c.inMulti() && cmd.Name != "discard" && cmd.Name != "quit" && cmd.Name != "reset":
		return c.queue(p)
	case cmd.Name == "watch":
		return c.watchKeys(p)
	case cmd.Row == watchSince:
		return c.watchKeysSince(p)
	case p.Row.Name == command.Forwarded:
		return c.runBatch(p)
	case c.server.isPlain() && c.runPlain(cmd):
	case cmd.Name == "reset" && c.subscriber.HasTopics():
		c.resetSubscriber()
	case cmd.subscribes != nil:
		return cmd.subscribes(c, p.Args)
	case cmd.local != nil:
		c.say(cmd.local(c, p.Args, c.loop.out[:0]))
	case cmd.slow != nil:
		c.spawn(cmd, p.Args)
	default:
		slot, spans := p.Slot(c.database)
		k := c.newCall()
		k.Slot, k.Token, k.First = slot, p.Token, p.First
		if spans {
			k.Span()
		}
		if err := cmp.Or(c.loop.add(&k.Batch, p.Row, p.Args), k.CheckSlots(), k.checkScript()); err != nil {
			k.release()
			return err
		}
		c.submit(k, len(p.Keys))
	}
	return nil
}

func (c *conn) unsupported(name []byte) {
	var w command.Word
	switch lower := string(w.Of(name)); {
	case lower == "post" || lower == "host:":
		// A web page can make a browser send this, with commands in the body.
		c.fail("ERR this port speaks the Redis protocol, not HTTP")
	default:
		c.reject(nil, command.ErrUnknown(name))
	}
}

// submit hands a call's batch, which names so many keys, to the store.
func (c *conn) submit(k *call, keys int) {
	if k.Policy = c.policyFor(k); k.Flags()&command.Admin != 0 {
		if err := c.recordFlush(k); err != nil {
			c.refuse(err.Error())
			k.release()
			return
		}
	}
	if k.Flags()&(command.Publishes|command.Scripted) != 0 {
		keys = k.readyToPublish(keys)
	}
	if c.server.isPlain() {
		k.bytes = k.SourceBytes() // The forwarder sends a copy of them.
	}
	switch {
	case needsPreparing(&k.Batch, keys):
		c.prepare(k, keys)
	case k.Stateless():
		text, _ := k.appendStateless(c.loop.out[:0], &k.Batch, nil) // It is no larger than the commands.
		c.say(text)
		k.release()
	default:
		c.push(k)
		c.dispatch(k, keys)
	}
}

// dispatch sends a call that has its place among the connection's replies to its group.
func (c *conn) dispatch(k *call, keys int) {
	if (!c.clusterChecked || c.database != 0 && c.server.awaitsPeers()) && c.awaitsStart(k, keys) || c.parks(k, keys) {
		return
	}
	l := c.loop
	member := l.server.member.Load()
	if member != nil && keys == 0 {
		k.Slot = slotLedHere(member.view())
	}
	if member != nil {
		k.Group = member.view().Slots.GroupOf(k.Slot)
	}
	c.enrol(k)
	l.scriptsInUse.hold(k)
	if c.head != nil && c.head.Slot != k.Slot && k.Writes() {
		c.head.passable = true
	}
	if !c.clusterChecked && !k.isCopy { // The command came before the node had a cluster, though it may have one by now.
		k.TurnAway(group.Unavailable)
		return
	}
	var refusal string
	if l.server.isPlain() {
		if refusal = k.admit(); refusal == "" && k.MayWait() && l.server.hasTooManyWaits() {
			refusal = errNoFile
		}
	}
	if c.wrote = c.wrote || k.isForwardedWrite(); refusal != "" {
		k.Refuse(refusal)
		k.Deliver()
		return
	}
	c.noteWrite(k)
	l.chargeBytes(max(keys-1, 0) * max(callWeightMin, c.client.keyBytes)) // This is what the store will do for the other keys.
	if k.relayed {
		l.relayed = append(l.relayed, &k.Request)
	} else {
		l.batch = append(l.batch, &k.Request)
	}
}

// enrol makes a call's request the connection's next.
func (c *conn) enrol(k *call) {
	k.Session, k.Caller, k.Reply.Budget = k.session(), k, k
	k.Blocking.TellsLife = k.Blocking.TellsLife || k.version != resp.Exact && k.GivesBack()
	if k.MayWait() {
		c.beginWait(k)
	}
	switch inAll := (k.Spans() || c.spanned.isFull()) && c.keepsPlace(k); {
	case c.server.isPlain() || k.version == resp.Exact || k.relayed: // A forwarder keeps the order.
	case inAll:
		c.pipeline.AddSpanning(&k.Request)
	default:
		c.pipeline.Add(&k.Request)
	}
}

// appendStateless runs a batch with no store, and appends its reply. If a script needs one after all, it sets the batch's Slot and returns nil.
func (k *call) appendStateless(out []byte, b *command.Batch, budget reply.Budget) (_ []byte, hadRoom bool) {
	s, version := k.conn.server, k.version
	var runner command.Runner
	r := command.Reply{RESP3: version == resp.V3}
	r.Budget = budget
	runner.DisputeTime(s.disputesTime())
	runner.RunStateless(b, s.config.AgreedTime(), &r)
	if r.Err == command.NeedsSlot || r.Withheld {
		return nil, !r.Withheld
	}
	if r.Err != command.OK {
		return resp.AppendError(out, r.Err.String()), true
	}
	if k.asked != nil {
		k.answerForScripts(&r)
	}
	for items := r.Cursor(); items.More(); {
		out = version.AppendItem(out, items.Next())
	}
	return out, true
}

// slotLedHere finds a place for a batch that names no key. If this node leads nothing, the client is sent to one that does.
func slotLedHere(view *placement.View) uint16 {
	for _, r := range view.Slots.Ranges() {
		if masterOf(view, r.Group) == view.Self {
			return r.First
		}
	}
	return 0
}

func appendUnknownSubcommand(b []byte, args [][]byte, known string) []byte {
	return resp.AppendError(b, command.ErrSubcommand(args, known).Error())
}
