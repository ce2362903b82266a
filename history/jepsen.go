package history

import (
	"bufio"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"olympos.io/encoding/edn"
)

// LooksLikeJepsen reports whether a file that begins with start is for ParseJepsen.
func LooksLikeJepsen(start string) bool {
	start = strings.TrimLeft(start, "{ \t\r\n")
	return !strings.HasPrefix(start, `"`) && strings.Contains(start, ":invoke")
}

// ParseJepsen reads a history of :read, :write and :cas on registers that start as nil. It takes
// EDN, and the lines that older versions logged. A value [key v] names one of several registers.
//
// Time is the order in the file, and an operation's Line is that of its :invoke. In EDN, :fail means
// that nothing happened. In a log line, a :cas that fails without an error found another value.
func ParseJepsen(name, text string) ([]Op, error) {
	j := jepsenHistory{pending: map[int64]int{}}
	parse := j.parseLog
	if start := skipEDNSpace(text); start != "" && strings.ContainsRune("[({#", rune(start[0])) {
		parse = j.parseEDN
	}
	if err := parse(text); err != nil {
		return nil, &Error{name, j.line, err}
	}
	return j.ops, nil
}

type jepsenHistory struct {
	ops     []Op
	pending map[int64]int // by process
	line    int
	time    int64
}

type jepsenEvent struct {
	Process any         `edn:"process"`
	Type    edn.Keyword `edn:"type"`
	F       any         `edn:"f"`
	Value   any         `edn:"value"`
}

var (
	jepsenLogLine = regexp.MustCompile(`(?:^|\s)(\d+)\s+:(invoke|ok|fail|info)\b\s*(.*)`)
	// A log's other lines are skipped, but to skip an operation could make a bad history pass.
	strayOperation = regexp.MustCompile(`:(invoke|ok|fail|info)\s+:(read|write|cas)\b|^\s*\{\s*"|:type\s+:(invoke|ok)\b`)
	ednSpace       = regexp.MustCompile(`^(?:[\s,]|;.*)*`)
	ednTag         = regexp.MustCompile(`^(?:#[\w./-]+\s*)?`)
)

func skipEDNSpace(text string) string { return text[len(ednSpace.FindString(text)):] }

func (j *jepsenHistory) parseLog(text string) error {
	for line := range strings.Lines(text) {
		j.line++
		match := jepsenLogLine.FindStringSubmatch(line)
		switch {
		case !strings.HasSuffix(line, "\n") && strings.TrimSpace(line) != "":
			// A value cut short is still a value, so only the newline shows that the line is whole.
			return errors.New("the line is cut off; if it is whole, end it with a newline")
		case match == nil && strayOperation.MatchString(line):
			return errors.New("this looks like an operation, but a log line has a process's number, a type, a function and a value")
		case match == nil:
			continue
		}
		var fields []any
		if err := edn.UnmarshalString("["+match[1]+" "+match[3]+"]", &fields); err != nil || len(fields) < 3 {
			return errors.New("expected a process, a type, a function and a value")
		}
		if err := j.add(jepsenEvent{fields[0], edn.Keyword(match[2]), fields[1], fields[2]}, len(fields) == 3); err != nil {
			return err
		}
	}
	return nil
}

func (j *jepsenHistory) parseEDN(text string) error {
	j.line = 1
	moveTo := func(rest string) {
		rest = skipEDNSpace(rest)
		j.line += strings.Count(text[:len(text)-len(rest)], "\n")
		text = rest
	}
	moveTo(text)
	end := map[byte]string{'[': "]", '(': ")"}[text[0]]
	moveTo(text[len(end):])

	// The decoder reads through this buffer, so what is left in it tells where an event ended.
	buffer := bufio.NewReader(nil)
	for text != "" && (end == "" || !strings.HasPrefix(text, end)) {
		rest := strings.NewReader(text[len(ednTag.FindString(text)):])
		buffer.Reset(rest)
		var event jepsenEvent
		if err := edn.NewDecoder(buffer).Decode(&event); err != nil && rest.Len()+buffer.Buffered() == 0 {
			return errors.New("the file is cut off")
		} else if err != nil {
			return err
		}
		if err := j.add(event, false); err != nil {
			return err
		}
		moveTo(text[len(text)-rest.Len()-buffer.Buffered():])
	}
	if !strings.HasPrefix(text, end) {
		return fmt.Errorf("the file is cut off: expected %q", end)
	}
	if moveTo(text[len(end):]); text != "" {
		return errors.New("expected the end of the file")
	}
	return nil
}

func (j *jepsenHistory) add(e jepsenEvent, failIsRefusal bool) error {
	j.time++
	process, isClient := e.Process.(int64)
	switch {
	case e.Process == nil:
		return errors.New(":process is missing")
	case !isClient && (e.F == edn.Keyword("read") || e.F == edn.Keyword("write") || e.F == edn.Keyword("cas")):
		return fmt.Errorf(":process is %v, but a client's must be a number", e.Process)
	case !isClient:
		return nil // the nemesis
	}
	if e.Type == "invoke" {
		op, err := jepsenOp(e)
		op.Client, op.Call, op.Line, op.Outcome = int(process), j.time, j.line, Unknown
		j.pending[process] = len(j.ops)
		j.ops = append(j.ops, op)
		return err
	}

	i, invoked := j.pending[process]
	if !invoked {
		return fmt.Errorf("process %d has invoked nothing", process)
	}
	delete(j.pending, process)
	op := &j.ops[i]
	op.Return = j.time
	_, isPair := e.Value.([]any)
	switch {
	case e.Type == "info":
	case e.Type == "fail" && failIsRefusal && op.If != Always && isPair:
		op.Outcome = Refused
	case e.Type == "fail":
		op.Outcome = Failed
	case e.Type != "ok":
		return fmt.Errorf(":type is %s, but must be :invoke, :ok, :fail or :info", e.Type)
	case !completes(e, op):
		return fmt.Errorf("this is not what process %d invoked on line %d", process, op.Line)
	case op.Kind == Get:
		_, value := splitRegister(e.Value)
		op.Outcome, op.Saw = OK, []Value{jepsenValue(value)}
	default:
		op.Outcome = OK
	}
	return nil
}

func completes(e jepsenEvent, invoked *Op) bool {
	op, err := jepsenOp(e)
	return err == nil && op.Kind == invoked.Kind && op.If == invoked.If && op.Expect == invoked.Expect &&
		slices.Equal(op.Keys, invoked.Keys) && slices.Equal(op.Values, invoked.Values)
}

func jepsenOp(e jepsenEvent) (Op, error) {
	key, value := splitRegister(e.Value)
	op := Op{Kind: Get}
	switch e.F {
	case edn.Keyword("read"):
		op.Keys = []string{key}
		return op, nil
	case edn.Keyword("write"):
	case edn.Keyword("cas"):
		if _, named := value.([]any); !named {
			key, value = soleRegister, e.Value
		}
		pair, _ := value.([]any)
		if len(pair) != 2 {
			return op, errors.New("the value of a :cas must be [old new]")
		}
		op.If, value = IfAbsent, pair[1]
		if pair[0] != nil {
			op.If, op.Expect = IfEquals, jepsenValue(pair[0]).Text
		}
	default:
		return op, fmt.Errorf(":f is %v, but only :read, :write and :cas can be checked", e.F)
	}
	op.Kind, op.Keys = Del, []string{key}
	if value != nil {
		op.Kind, op.Values = Set, []string{jepsenValue(value).Text}
	}
	return op, nil
}

const soleRegister = "register"

func splitRegister(value any) (string, any) {
	if pair, _ := value.([]any); len(pair) == 2 {
		return jepsenText(pair[0]), pair[1]
	}
	return soleRegister, value
}

func jepsenValue(value any) Value {
	if value == nil {
		return Value{}
	}
	return Some(jepsenText(value))
}

// jepsenText keeps apart what Clojure does: 1, 1.0 and "1".
func jepsenText(value any) string {
	switch value.(type) {
	case int64, edn.Keyword:
		return fmt.Sprint(value)
	case float64:
		return fmt.Sprintf("%#g", value)
	}
	return fmt.Sprintf("%#v", value)
}
