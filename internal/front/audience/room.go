package audience

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/listen"
	"github.com/harrowgate/tappet/internal/resp"
)

// A Loop is the goroutine that serves a port's subscribers. Only Soon and Wake are for other goroutines.
type Loop interface {
	// Soon runs an errand on the loop. Errands keep their order.
	Soon(errand func())
	// Wake asks for a turn.
	Wake()
	Now() time.Duration
	// View is nil until the node has a cluster, and at a plain address.
	View() *placement.View
	// Claim returns the slots whose messages the address believes that it has first.
	Claim() pubsub.Claim
}

// A User is the login under which a listener works.
type User struct{ Username, Secret string }

// A Room is all the subscribers of one port, with the node's hub. It is for one loop, except where a method says otherwise.
type Room struct {
	loop   Loop
	listen func(User, listen.Recipient) *listen.Listener
	plain  bool

	mu     sync.Mutex
	inbox  pubsub.Inbox
	tables map[User]*table // Only the loop changes it, so that reads without the lock.

	hub        *pubsub.Hub
	hubTable   *table
	listeners  map[*Subscriber]struct{} // These have sent LISTEN.
	claim      pubsub.Claim
	claimUntil time.Duration

	deliveries []*delivery
	everyone   map[*Subscriber]struct{}
	text       []byte // This is scratch space.

	// ParcelBytes is what all the backlogs hold. Beyond ParcelBytesMax, the subscriber that is furthest behind is closed.
	ParcelBytes, ParcelBytesMax int
}

// NewRoom takes a function that starts a user's listener. At a plain address, other listeners subscribe as its own clients do.
func NewRoom(loop Loop, plain bool, listen func(User, listen.Recipient) *listen.Listener) *Room {
	r := &Room{
		loop: loop, plain: plain, listen: listen, tables: map[User]*table{}, hubTable: newTable(),
		listeners: map[*Subscriber]struct{}{}, everyone: map[*Subscriber]struct{}{}, ParcelBytesMax: budget.MessageBytes,
	}
	r.hub = pubsub.NewHub(hubAudience{r})
	return r
}

// Announce takes a replica's bulletin, from any goroutine.
func (r *Room) Announce(b group.Bulletin) {
	r.mu.Lock()
	hasNews := r.inbox.Add(b)
	r.mu.Unlock()
	if hasNews {
		r.loop.Wake()
	}
}

// ReadBulletins sends the listeners what the replicas have applied.
func (r *Room) ReadBulletins() {
	r.mu.Lock()
	hasNews := r.hub.Collect(&r.inbox)
	r.mu.Unlock()
	if hasNews {
		r.hub.Announce(r.loop.Now(), r.loop.View())
	}
}

// Tick forgets old messages.
func (r *Room) Tick() { r.hub.Trim(r.loop.Now()) }

// Receivers returns what counts the subscribers of the node's messages, for any goroutine.
func (r *Room) Receivers() command.Audience { return r.hubTable }

// hubAudience is a room as its hub sees it.
type hubAudience struct{ *Room }

func (r hubAudience) Match(m command.Message, comparedMax int, visit func(pubsub.Topic)) int {
	return r.hubTable.match(m, comparedMax, func(t *topic) { visit(t.Topic) })
}

func (r hubAudience) Send(name pubsub.Topic, messages []pubsub.Message) {
	if t := r.hubTable.topics[name]; t != nil { // Its last listener may just have been dropped.
		r.broadcast(t.seated, messages...)
	}
}

func (r hubAudience) SendGap(gap pubsub.Message, onlyForPatterns bool) {
	to := maps.Clone(r.listeners)
	maps.DeleteFunc(to, func(s *Subscriber, _ struct{}) bool { return onlyForPatterns && s.counts[pubsub.Pattern] == 0 })
	r.broadcast(to, gap)
}

// claimLasts spares a large cluster's leader from going through all the groups for each of its listeners.
const claimLasts = 5 * time.Millisecond

// appendClaim appends the reply to LISTEN, after the hub's progress.
func (r *Room) appendClaim(b []byte) []byte {
	if now := r.loop.Now(); now >= r.claimUntil && !r.hub.Holds() {
		r.claim, r.claimUntil = r.loop.Claim(), now+claimLasts
	}
	if view := r.loop.View(); view != nil {
		b = listen.AppendMessages(b, resp.Exact, r.hub.Progress(view))
	}
	return resp.AppendBulk(b, []byte(r.claim))
}

// tableOf returns a user's. Only users who have logged in get one, which bounds their number.
func (r *Room) tableOf(who User) *table {
	a := r.tables[who]
	if a == nil {
		a = newTable()
		a.listener = r.listen(who, recipient{r, a})
		r.mu.Lock()
		r.tables[who] = a
		r.mu.Unlock()
	}
	return a
}

// A delivery is messages from a listener, and what is to follow them.
type delivery struct {
	table    *table
	messages []pubsub.Message
	then     func()
}

// A recipient is a table as its listener sees it. All that the listener asks for waits in one queue, so no confirmation passes a message.
type recipient struct {
	room  *Room
	table *table
}

func (r recipient) queue(messages []pubsub.Message, then func()) {
	r.room.loop.Soon(func() { r.room.deliveries = append(r.room.deliveries, &delivery{r.table, messages, then}) })
}

func (r recipient) Deliver(messages []pubsub.Message) <-chan struct{} {
	taken := make(chan struct{})
	r.queue(messages, func() { close(taken) })
	return taken
}

const errMissed = "it has subscribed, and may have missed a message"

func (r recipient) Interrupt(topics []pubsub.Topic) {
	r.queue(nil, func() {
		for _, name := range topics {
			if t := r.table.topics[name]; t != nil {
				for s := range t.seated {
					s.interrupt()
				}
			}
		}
	})
}

// Deliver passes on what the listeners have brought, for as long as there is time.
func (r *Room) Deliver(hasTime func() bool) {
	for len(r.deliveries) > 0 {
		if !hasTime() {
			r.loop.Wake()
			return
		}
		d := r.deliveries[0]
		if len(d.messages) == 0 {
			r.deliveries[0], r.deliveries = nil, r.deliveries[1:]
			d.then()
			continue
		}
		name := d.messages[0].Topic
		run := slices.IndexFunc(d.messages, func(m pubsub.Message) bool { return m.Topic != name })
		if run < 0 {
			run = len(d.messages)
		}
		if t := d.table.topics[name]; t != nil {
			r.broadcast(t.seated, d.messages[:run]...)
		}
		d.messages = d.messages[run:]
	}
}

// HasDeliveries reports whether Deliver has work.
func (r *Room) HasDeliveries() bool { return len(r.deliveries) > 0 }
