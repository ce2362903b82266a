package front

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/base/shrink"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// subscriptionBytes is about what one takes besides its name, in its audience and in the Listener.
	subscriptionBytes    = 768
	subscriptionBytesMax = 64 << 20 // This is for one connection.

	errSubscriptions command.Failure = "ERR one connection may have about 80,000 subscriptions; use a pattern, or more connections"
	errPatternSize   command.Failure = "ERR a pattern may be at most 256 bytes"
	errPatternsAlike command.Failure = "ERR too many patterns begin with the same text, and a message is tried against them all; put what tells them apart before the first wildcard"
	errListenMixed   command.Failure = "ERR LISTEN is for Tappet's forwarders, and needs a connection of its own"
)

// A subscriber is what a connection has once it has sent SUBSCRIBE or its like.
type subscriber struct {
	audience *audience      // It changes only while there are no topics.
	login    security.Login // The audience is this user's.
	listens  bool           // It is a forwarder, which has sent LISTEN.
	topics   map[resp.Topic]int
	ended    int // See shrink.Delete.
	counts   [resp.TopicKinds]int
	bytes    int
	backlog

	publishedBy time.Duration // The connection's own messages were out by then. A subscription that waited behind them must not hear them.
}

func init() {
	for kind := range resp.TopicKinds {
		var keys command.KeyRange
		if kind == resp.ShardChannel { // Cluster clients route by this.
			keys = command.KeyRange{First: 1, Last: -1, Step: 1}
		}
		for name, arity := range map[string]int{"subscribe": -2, "unsubscribe": -1} {
			name = kind.Prefix() + name
			register(row{
				Row: &command.Row{Name: name, Arity: arity, Keys: keys}, role: security.ReadOnly,
				subscribes: func(c *conn, args [][]byte) error { return c.subscribe(name, kind, args[1:]) },
			})
		}
	}
	register(row{Row: &command.Row{Name: resp.Listen, Arity: -1}, role: security.ReadOnly, subscribes: (*conn).listen})
}

// subscriptions returns how many topics of a kind the connection has.
func (c *conn) subscriptions(kind resp.TopicKind) int {
	if c.subscriber == nil {
		return 0
	}
	return c.subscriber.counts[kind]
}

func (c *conn) isSubscribed() bool { return c.subscriber != nil && len(c.subscriber.topics) > 0 }

// mayKeepTopics reports whether the user who subscribed may still hear all the topics. The connection may have logged in anew since.
func (c *conn) mayKeepTopics(users *security.Users) bool {
	return !c.isSubscribed() || allowsTopics(users.RightsOf(c.subscriber.login), maps.Keys(c.subscriber.topics))
}

// onlySubscribes reports whether the client would take a reply for a message, and so may send only a few commands.
func (c *conn) onlySubscribes() bool {
	return c.isSubscribed() && c.version == resp.V2
}

// runSubscribed runs a command that means something else on such a connection, and reports whether it was one.
func (c *conn) runSubscribed(cmd *row, args [][]byte) bool {
	var trouble string
	if c.server.isPlain() {
		trouble = c.server.config.Plain.Trouble()
	}
	switch {
	case cmd.subscribes != nil || cmd.Name == "quit" || cmd.Name == "reset":
		return false
	case cmd.Name != "ping":
		c.refuse(fmt.Sprintf("ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", cmd.Name))
	case len(args) > 2:
		c.refuse(command.ErrArity("ping").Error())
	case trouble != "":
		c.refuse(trouble)
	default:
		c.say(resp.AppendCommand(c.loop.out[:0], "pong", string(slices.Concat(args[1:]...))))
	}
	return true
}

func checkTopic(t resp.Topic) error {
	switch {
	case t.Kind == resp.Pattern && len(t.Name) > glob.PatternBytesMax:
		return errPatternSize
	case len(t.Name) > command.ChannelBytesMax:
		return command.ErrChannelSize
	}
	return nil
}

// subscribe runs any of the six commands that clients send.
func (c *conn) subscribe(verb string, kind resp.TopicKind, names [][]byte) error {
	s, adds := c.asSubscriber(c.loop.audienceOf(c.credentials), false), !strings.HasSuffix(verb, "unsubscribe")
	if s.listens {
		return errListenMixed
	}
	topics, bytes := make([]resp.Topic, len(names)), s.bytes
	for i, name := range names {
		if topics[i] = (resp.Topic{Kind: kind, Name: string(name)}); !adds {
			continue
		}
		if err := checkTopic(topics[i]); err != nil {
			return err
		}
		if bytes += subscriptionBytes + len(name); bytes > subscriptionBytesMax {
			return errSubscriptions
		}
	}
	if adds && !s.audience.hasRoomFor(topics) {
		return errPatternsAlike
	}
	if len(names) == 0 {
		topics = slices.DeleteFunc(slices.Collect(maps.Keys(s.topics)), func(t resp.Topic) bool { return t.Kind != kind })
	}

	var replies []byte
	changed := map[resp.Topic]int{}
	for _, t := range topics {
		if adds {
			s.set(t, 1, changed)
		} else {
			s.set(t, 0, changed)
		}
		replies = resp.AppendInt(resp.AppendBulk(resp.AppendBulk(c.version.AppendPush(replies, 3), verb), t.Name), s.shown(kind))
	}
	if len(topics) == 0 {
		replies = resp.AppendInt(c.version.AppendNull(resp.AppendBulk(c.version.AppendPush(nil, 3), verb)), s.shown(kind))
	}
	c.confirm(changed, replies)
	return nil
}

// shown is the number in a confirmation. Shard channels are counted apart from the rest.
func (s *subscriber) shown(kind resp.TopicKind) int64 {
	if kind == resp.ShardChannel {
		return int64(s.counts[kind])
	}
	return int64(s.counts[resp.Channel] + s.counts[resp.Pattern])
}

// listen is resp.Listen. A plain address passes it on to the leaders, for a forwarder that cannot reach those.
func (c *conn) listen(args [][]byte) error {
	to := c.loop.hub
	if c.server.isPlain() {
		to = c.loop.audienceOf(c.credentials)
	}
	s := c.asSubscriber(to, true)
	if !s.listens {
		return errListenMixed
	}
	c.loop.coverage.listeners.conns[c] = struct{}{}
	if len(args) == 2 && len(args[1]) == len(resp.SlotSet{}) {
		c.loop.claimUntil = 0 // The progress must not be older than what the listener has had from others.
		c.confirm(nil, c.loop.appendClaim(c.appendReplay(nil, (*resp.SlotSet)(args[1]))))
		return nil
	}
	if len(args) > 1 && string(args[1]) == resp.Repeat {
		ages, err := parseTopics[time.Duration](args[2:], math.MaxInt64)
		if err = cmp.Or(err, c.mayHear(maps.Keys(ages))); err == nil {
			c.loop.claimUntil = 0 // The progress must cover what is repeated, or the next leader would repeat that too.
			c.confirm(nil, c.loop.appendClaim(c.appendRepeats(nil, ages)))
		}
		return err
	}
	counts, err := parseTopics[int](args[1:], resp.SubscribersMax)
	added := maps.Clone(counts)
	maps.DeleteFunc(added, func(_ resp.Topic, n int) bool { return n == 0 })
	if err = cmp.Or(err, c.mayHear(maps.Keys(added))); err != nil {
		return err
	}
	if to != c.loop.hub && !to.hasRoomFor(slices.Collect(maps.Keys(counts))) {
		return errPatternsAlike
	}
	changed := map[resp.Topic]int{}
	for t, n := range counts {
		if s.set(t, n, changed); n > 0 {
			changed[t] = s.audience.count(t, 0) // A forwarder that drains a topic repeats its number, and waits for the leader to confirm that.
		}
	}
	c.confirm(changed, c.loop.appendClaim(nil))
	return nil
}

// parseTopics reads a kind, a name and a number for each.
func parseTopics[N int | time.Duration](args [][]byte, numberMax uint64) (map[resp.Topic]N, error) {
	numbers := map[resp.Topic]N{}
	for words := range slices.Chunk(args, 3) {
		kind, isKind := resp.ParseInt(words[0])
		n, isNumber := resp.ParseInt(words[len(words)-1])
		if len(words) < 3 || !isKind || !isNumber || uint64(kind) >= uint64(resp.TopicKinds) || uint64(n) > numberMax {
			return nil, command.ErrSyntax
		}
		t := resp.Topic{Kind: resp.TopicKind(kind), Name: string(words[1])}
		if err := checkTopic(t); err != nil {
			return nil, err
		}
		numbers[t] = N(n)
	}
	return numbers, nil
}

// appendClaim appends the reply to LISTEN.
func (l *loop) appendClaim(b []byte) []byte {
	claim := l.claim()
	return resp.AppendBulk(append(b, l.coverage.progress...), []byte(claim))
}

// claimLasts spares a large cluster's leader from going through all the groups for each of its listeners.
const claimLasts = 5 * time.Millisecond

// claim returns the slots that the node leads and can commit in. A leader that is cut off soon claims nothing.
func (l *loop) claim() resp.Claim {
	s, member := l.server, l.server.member.Load()
	switch {
	case s.isPlain() && s.config.Plain.Trouble() == "":
		return resp.Claim{}.With(0, placement.Slots-1)
	case member == nil:
		return nil
	case l.now < l.claimUntil:
		return l.claimed
	}
	view := member.view()
	conditions := s.config.Conditions()
	l.coverage.progress, l.claimUntil = l.appendProgress(l.coverage.progress[:0]), l.now+claimLasts
	if len(l.coverage.held) > 0 { // It must not claim a slot whose progress is still that of the giver.
		return l.claimed
	}
	l.claimed = nil
	for _, r := range view.Slots.Ranges() {
		if masterOf(view, r.Group) == view.Self && conditions[r.Group].Commits {
			l.claimed = l.claimed.With(r.First, r.Last)
		}
	}
	return l.claimed
}

// audienceOf returns a user's audience. Only users who have logged in get one, which bounds their number.
func (l *loop) audienceOf(who *Credentials) *audience {
	a := l.audiences[*who]
	if a == nil {
		a = newAudience()
		a.listener = l.server.config.Relay.Listen(*who, recipient{l, a})
		l.mu.Lock()
		l.audiences[*who] = a
		l.mu.Unlock()
	}
	return a
}

// asSubscriber joins the given audience, unless the connection has topics in another.
func (c *conn) asSubscriber(in *audience, listens bool) *subscriber {
	if c.subscriber == nil {
		c.subscriber = new(subscriber)
	}
	s := c.subscriber
	if len(s.topics) == 0 {
		delete(c.loop.coverage.listeners.conns, c)
		s.audience, s.listens, s.login, s.topics = in, listens, c.login, map[resp.Topic]int{}
	}
	return s
}

// set has the connection stand for so many subscribers of a topic. If that is news, it notes the audience's total in changed.
func (s *subscriber) set(t resp.Topic, n int, changed map[resp.Topic]int) {
	before := s.topics[t]
	if n == before {
		return
	}
	more := min(n, 1) - min(before, 1)
	s.counts[t.Kind] += more
	s.bytes += more * (subscriptionBytes + len(t.Name))
	if s.topics[t] = n; n == 0 {
		shrink.Delete(&s.topics, t, &s.ended)
	}
	changed[t] = s.audience.count(t, n-before)
}

// confirm replies once the leaders know of the changes. Messages start and stop at that very place among the replies.
func (c *conn) confirm(changed map[resp.Topic]int, replies []byte) {
	s, a, k := c.subscriber, c.subscriber.audience, c.newCall()
	k.alone, k.bytes = true, len(replies)+len(changed)*subscriptionBytes
	c.push(k)
	finish := func() {
		for t := range changed {
			a.seat(c, t, s.topics[t] > 0)
		}
		c.queueReplies(replies)
		k.Answered(nil)
	}
	if a.listener == nil || len(changed) == 0 {
		finish()
		return
	}
	if c.route != 0 {
		c.route, s.publishedBy = 0, c.rule.WaitsSince(0)
	}
	c.hearOut(changed, func() {
		for t := range changed {
			changed[t] = a.count(t, 0) // Others may have come or gone meanwhile.
		}
		c.loop.readClock()
		a.listener.Set(changed, c.loop.now-max(k.arrived, s.publishedBy), func() { c.loop.soon(finish) })
	})
}

// hearOut keeps a connection counted in those of the topics that it is leaving, until it has had what their leaders had when it asked.
func (c *conn) hearOut(changed map[resp.Topic]int, then func()) {
	s, a := c.subscriber, c.subscriber.audience
	var leaving []resp.Topic
	for t := range changed {
		if s.topics[t] == 0 && !s.listens { // A forwarder has drained them itself.
			leaving = append(leaving, t)
			a.count(t, 1)
		}
	}
	if leaving == nil {
		then()
		return
	}
	a.listener.Drain(leaving, func() {
		c.loop.soon(func() {
			for _, t := range leaving {
				a.count(t, -1)
			}
			then()
		})
	})
}

// unsubscribeAll ends the connection's subscriptions, and does not tell the client.
func (c *conn) unsubscribeAll() {
	if c.subscriber != nil { // A connection that has yet to log in has no loop.
		delete(c.loop.coverage.listeners.conns, c)
	}
	if !c.isSubscribed() {
		return
	}
	s := c.subscriber
	c.dropParcels(&s.later) // They would follow the reply to RESET.
	changed := map[resp.Topic]int{}
	for t := range s.topics {
		s.set(t, 0, changed)
		s.audience.seat(c, t, false)
	}
	if s.topics = nil; s.audience.listener != nil {
		s.audience.listener.Set(changed, 0, func() {})
	}
}
