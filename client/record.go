package client

import (
	"strconv"
	"sync"
	"time"

	"github.com/harrowgate/tappet/history"
)

var (
	recordedKinds = [...]history.Kind{
		Get: history.Get, Set: history.Set, Del: history.Del, Incr: history.Incr, Expire: history.Expire,
	}
	recordedConditions = [...]history.Condition{
		Always: history.Always, IfAbsent: history.IfAbsent, IfPresent: history.IfPresent,
		IfEquals: history.IfEquals, IfDiffers: history.IfDiffers,
	}
	recordedOutcomes = [...]history.Outcome{Unknown: history.Unknown, Done: history.OK, NotDone: history.Failed}

	spareOps = sync.Pool{New: func() any { return new(history.Op) }}
)

// record hands over a call that has ended. One that was never sent is no part
// of the history, and the format has no place for TimeToLive.
func (c *Client) record(call *Call) {
	if call.Attempts == 0 || call.Kind == TimeToLive {
		return
	}
	op := spareOps.Get().(*history.Op)
	defer spareOps.Put(op)
	*op = history.Op{
		Client:  call.Caller,
		Kind:    recordedKinds[call.Kind],
		Keys:    call.Keys,
		If:      recordedConditions[call.If],
		Call:    int64(call.Sent.Sub(c.options.Epoch)),
		Return:  int64(time.Since(c.options.Epoch)),
		Outcome: recordedOutcomes[call.Outcome],
		Saw:     op.Saw[:0],
	}
	if op.If.Compares() {
		op.Expect = call.Expect
	}
	if call.Refused {
		op.Outcome = history.Refused
	}
	switch call.Kind {
	case Get:
		for _, v := range call.Saw {
			op.Saw = append(op.Saw, history.Value{Text: v.Data, Present: v.Found})
		}
	case Set:
		op.Values, op.TTL, op.KeepTTL = call.Values, call.TTL, call.KeepTTL
	case Incr:
		if op.By = call.increment(); call.Outcome == Done {
			op.Saw = append(op.Saw, history.Some(strconv.FormatInt(call.N, 10)))
		}
	case Expire:
		if op.TTL = call.TTL; op.TTL > 0 {
			op.If = history.IfPresent
		}
	}
	c.options.Record(op)
}
