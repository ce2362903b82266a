package front

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/traffic"
)

const (
	// commandTime is about what any command costs a node, apart from its bytes and the work that the store reports.
	commandTime = time.Microsecond
	// sampledCommandsMax bounds the commands of one batch that are noted. Each then stands for several.
	sampledCommandsMax = 8
	labelBytesMax      = 128
)

// Traffic returns samples of the last few seconds' requests. It may be called from any goroutine.
func (s *Server) Traffic() (all traffic.Recent) {
	for _, l := range s.loops {
		all = all.With(l.sampler.Recent())
	}
	return all
}

// Label names the connection that sent the call, by its address, a space and its name. If a forwarder has sent
// the call, it is what that said of its own client, which nothing proves.
func (k *call) Label() string {
	if k.relayedFor != "" {
		return k.relayedFor
	}
	if c := k.conn; c.ownLabel == "" {
		c.ownLabel = c.socket.RemoteAddr().String() + " " + c.name[:min(len(c.name), labelBytesMax/2)]
	}
	return k.conn.ownLabel
}

// relayFor notes the label that came with a batch.
func (k *call) relayFor(label []byte) {
	c := k.conn
	if label = label[:min(len(label), labelBytesMax)]; c.relayedLabel != string(label) {
		c.relayedLabel = string(label)
	}
	k.relayedFor = c.relayedLabel
}

// inspect takes a call whose reply has been written. Nearly all get no further than a count and a subtraction.
func (l *loop) inspect(k *call) {
	l.meter.count(k, l.now-k.arrived)
	cost := k.Took + time.Duration(k.Len())*commandTime + time.Duration(k.bytes+k.replyBytes)*byteTime
	if l.sampler.Picks(cost) && k.Outcome != group.Moved && !l.server.isPlain() { // A plain address's requests are seen by their leaders.
		l.sampler.Add(cost, l.sampleOf(k))
	}
}

func (l *loop) sampleOf(k *call) traffic.Sample {
	s := traffic.Sample{Commands: max(1, k.Len()), Spans: k.Spans(), Took: k.Took, Client: traffic.Client{User: k.conn.login.Name()}}
	s.Addr, s.Client.Name, _ = strings.Cut(k.Label(), " ")
	if k.relayedFor != "" {
		s.Client.Via = traffic.Host(k.conn.socket.RemoteAddr().String())
	}
	var names []string
	var keys [][]byte
	every, i := (k.Len()+sampledCommandsMax-1)/sampledCommandsMax, 0
	for row, args := range k.Commands(&l.decodedArgs) {
		if k.Took >= traffic.SlowMin && len(names) <= namesMax {
			if name := nameOf(row, args); !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
		if i++; i%every != 0 {
			continue
		}
		if keys = row.AppendKeys(keys[:0], args); len(keys) > 0 {
			s.Keys = append(s.Keys, traffic.NewKey(int(placement.DatabaseOf(k.Slot)), keys[0]))
		} else {
			s.Keys = append(s.Keys, traffic.Key{})
		}
	}
	clear(l.decodedArgs[:cap(l.decodedArgs)])
	s.Name, s.Runs = nameBatch(names, k)
	return s
}

// namesMax is how many different commands name a batch.
const namesMax = 3

// nameOf tells scripts apart, by the start of their SHA-1, and functions by the start of their names.
func nameOf(row *command.Row, args [][]byte) string {
	if strings.HasPrefix(row.Name, "evalsha") {
		return "script " + string(bytes.ToLower(args[1][:min(len(args[1]), 12)]))
	}
	if row.CallsFunction() {
		return "function " + strings.ToValidUTF8(string(args[1][:min(len(args[1]), 32)]), "?")
	}
	return row.Name
}

// nameBatch returns a name for the batch, and how many times what it names was run. The commands of a mixed batch were not timed one by one.
func nameBatch(names []string, k *call) (name string, runs int) {
	if len(names) == 1 {
		return names[0], k.Len()
	}
	slices.Sort(names)
	if len(names) > namesMax {
		names[namesMax] = "…"
	}
	return strings.Join(names, " + "), 1
}
