package client

import (
	"fmt"
	"slices"
	"strconv"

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
)

// Record leaves out the reads that a history has no place for, since they can explain no other call.
func (p *payload) Record(recorder *history.Recorder, spans bool) {
	switch call := (*Call)(p); {
	case call.Kind == TimeToLive:
	case call.spelledOut():
		recorder.LeaveOut(fmt.Errorf("a script, a transaction or a command by Send, on %q, cannot be recorded; if it writes no key of the history, send it by a client with no Recorder", call.Keys[0]))
	default:
		call.spans = spans
		call.recorded = recorder.Begin(call.question())
	}
}

// question returns a call as a history has it before its answer.
func (call *Call) question() history.Op {
	op := history.Op{Client: call.Caller, Kind: recordedKinds[call.Kind], Keys: call.Keys, If: recordedConditions[call.If]}
	if op.If.Compares() {
		op.Expect = call.Expect
	}
	switch call.Kind {
	case Set:
		op.Values, op.TTL, op.KeepTTL = call.Values, call.TTL, call.KeepTTL
		op.Apart = op.TTL > 0 && call.spans
	case Incr:
		op.By = call.increment()
	case Expire:
		op.TTL, op.If = call.TTL, history.IfPresent
	}
	return op
}

// answer returns a call that has ended.
func (call *Call) answer() history.Op {
	op := call.question()
	if op.Outcome = recordedOutcomes[call.Outcome]; call.Refused {
		op.Outcome = history.Refused
	}
	switch {
	case call.Outcome != Done:
	case call.Kind == Get:
		for _, v := range call.Saw {
			op.Saw = append(op.Saw, history.Value{Text: v.Data, Present: v.Found})
		}
	case call.Kind == Incr:
		op.Saw = []history.Value{history.Some(strconv.FormatInt(call.N, 10))}
	case call.Kind == Del && call.If == Always: // A history has no count, but can say that all the keys were there, or none.
		switch keys := len(slices.Compact(slices.Sorted(slices.Values(call.Keys)))); {
		case call.N >= int64(keys):
			op.If = history.IfPresent
		case call.N > 0:
		case keys == 1:
			op.If, op.Outcome = history.IfPresent, history.Refused
		default:
			op.If = history.IfAbsent
		}
	}
	return op
}
