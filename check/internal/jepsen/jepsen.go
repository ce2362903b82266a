// Package jepsen reads the histories that Jepsen records.
//
// Jepsen leaves the meaning of an event to each test, so this package knows a few workloads by their
// shape, and refuses whatever it could take in two ways.
//
//	syntax.go     EDN becomes events, as JSON does in json.go, and log lines in log.go
//	jepsen.go     an invocation and its completion become one operation
//	workloads.go  what each :f and :value means; texts.go spells the values
package jepsen

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"

	"olympos.io/encoding/edn"

	"github.com/harrowgate/tappet/history"
)

// A History is what a file holds. An operation's Line is that of its :invoke.
type History struct {
	Ops []history.Op
	// Initial is what the workload's keys start with: 0 for a counter, "" for :get and :put.
	Initial history.Value
	Faults  []history.Fault // from each event of the nemesis to its next

	// Disorder, if not nil, is about the first event that is against the order of :time, which is on DisorderLine.
	// Jepsen writes such events when its threads race, but so does someone who shuffles or merges files.
	Disorder     error
	DisorderLine int
}

// Options say how to read a history.
type Options struct {
	Timed     bool // times are each event's :time, and not its place in the file, which is Jepsen's own measure
	StrictCAS bool // a :cas that fails with no :error found another value
}

// Parse reads a whole file. An error comes with its line.
func Parse(ctx context.Context, text string, options Options) (_ History, line int, _ error) {
	p := parser{ctx: ctx, Options: options, pending: map[int64]invocation{}, index: math.MinInt64, latest: [2]int64{math.MinInt64, math.MinInt64}}
	if err := p.parse(text); err != nil {
		return History{}, p.line, err
	}
	p.Initial = initials[p.family]
	for _, op := range p.Ops {
		if p.family == "counter" && len(op.Saw) > 0 && !op.Saw[0].Present {
			op.Saw[0] = p.Initial // many stores have no counter until the first :add
		}
	}
	return p.History, 0, nil
}

type parser struct {
	History
	Options
	workload
	ctx     context.Context
	pending map[int64]invocation // by process
	line    int
	time    int64

	index  int64    // the latest :index
	latest [2]int64 // the latest :time of an invocation, and of a completion
}

// An invocation is yet to be completed.
type invocation struct {
	op int
	f  edn.Keyword
}

// An event is one entry of a history, by the names of its fields.
type event map[string]any

func (p *parser) add(e event) error {
	if err := p.ctx.Err(); err != nil {
		return err
	}
	time, hasTime := e["time"].(int64)
	if !p.Timed {
		p.time++
	} else if hasTime {
		p.time = time
	}
	process, numbered := e["process"].(int64)
	switch {
	case e["process"] == edn.Keyword("nemesis"):
		p.noteFault(e)
		return nil
	case e["type"] == nil && (e["call"] != nil || e["watermark"] != nil):
		return errors.New("these operations are in an array; give each a line of its own, with no brackets or commas between them")
	case e["type"] == nil:
		return errors.New(":type is missing")
	case e["process"] == nil: // as in Elle's examples, where one operation follows another
		process = history.NoClient
	case !numbered:
		return fmt.Errorf(":process is %v, but must be a number or :nemesis", e["process"])
	case p.Timed && !hasTime:
		return errors.New("a flag about time needs a :time, in nanoseconds, on every event; leave the flag out")
	}
	if err := p.checkOrder(e); err != nil {
		return err
	}
	if e["type"] == edn.Keyword("invoke") {
		return p.invoke(process, e)
	}
	asked, invoked := p.pending[process]
	if !invoked && e["process"] == nil {
		return errors.New(":process is missing")
	} else if !invoked {
		return fmt.Errorf("process %d has invoked nothing", process)
	}
	delete(p.pending, process)
	if op := &p.Ops[asked.op]; e["f"] != nil && e["f"] != asked.f {
		return notInvoked(op)
	}
	return p.complete(&p.Ops[asked.op], e)
}

func (p *parser) noteFault(e event) {
	if n := len(p.Faults); n > 0 {
		p.Faults[n-1].End = min(p.Faults[n-1].End, p.time)
	}
	what := fmt.Sprint("nemesis ", e["f"])
	if text, isText := e["value"].(string); isText {
		what += " " + text
	}
	p.Faults = append(p.Faults, history.Fault{What: what, Start: p.time, End: math.MaxInt64})
}

// checkOrder looks for signs that a file was shuffled or merged. Two invocations, or two completions,
// may be against the order of their times, since that changes nothing.
func (p *parser) checkOrder(e event) error {
	for _, name := range []string{"index", "time"} {
		if _, whole := e[name].(int64); !whole && e[name] != nil {
			return fmt.Errorf(":%s is %v, but must be a 64-bit integer", name, e[name])
		}
	}
	index, indexed := e["index"].(int64)
	if indexed {
		if index <= p.index {
			return fmt.Errorf(":index %d follows %d; sort the events by :index", index, p.index)
		}
		p.index = index
	}
	time, has := e["time"].(int64)
	if !has {
		return nil
	}
	own, other := &p.latest[0], &p.latest[1]
	if e["type"] != edn.Keyword("invoke") {
		own, other = other, own
	}
	if time < *other && !indexed && p.Disorder == nil {
		p.Disorder, p.DisorderLine = fmt.Errorf(":time %d follows %d; sort the events, or give each an :index if this order is right", time, *other), p.line
	}
	*own = max(*own, time)
	return nil
}

func (p *parser) invoke(process int64, e event) error {
	if asked, busy := p.pending[process]; busy && e["process"] == nil {
		return errors.New(":process is missing, and operations overlap")
	} else if busy {
		return fmt.Errorf("process %d has not completed what it invoked on line %d", process, p.Ops[asked.op].Line)
	}
	op, err := p.translate(e)
	op.Client, op.Call, op.Line, op.Outcome = int(process), p.time, p.line, history.Unknown
	f, _ := e["f"].(edn.Keyword)
	p.pending[process] = invocation{len(p.Ops), f}
	p.Ops = append(p.Ops, request(op))
	return err
}

func (p *parser) complete(op *history.Op, e event) error {
	op.Return = p.time
	kind, _ := e["type"].(edn.Keyword)
	refused := p.StrictCAS && kind == "fail" && e["f"] == edn.Keyword("cas") && e["error"] == nil && isList(e["value"])
	switch {
	case kind == "info":
	case kind == "fail" && !refused:
		op.Outcome = history.Failed
	case kind == "ok" || refused:
		done, err := p.translate(e)
		if err != nil {
			return err
		}
		done.Client, done.Call, done.Return, done.Line, done.Outcome = op.Client, op.Call, op.Return, op.Line, op.Outcome
		if !reflect.DeepEqual(request(done), *op) {
			return notInvoked(op)
		}
		*op = done
		if op.Outcome = history.OK; refused {
			op.Outcome = history.Refused
		}
	default:
		return errors.New(":type must be :invoke, :ok, :fail or :info")
	}
	return nil
}

func notInvoked(op *history.Op) error {
	return fmt.Errorf("this is not what process %d invoked on line %d", op.Client, op.Line)
}

// request returns op without its answer.
func request(op history.Op) history.Op {
	op = op.Clone()
	op.Saw = nil
	for i := range op.Steps {
		op.Steps[i].Saw, op.Steps[i].Shown = history.Value{}, false
	}
	return op
}
