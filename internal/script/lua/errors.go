package lua

import (
	"fmt"
	"strconv"
)

// Chunk returns what errors call the running program.
func (m *Machine) Chunk() string { return m.env.chunk }

// A Failure is an error that a script may catch.
type Failure struct {
	Value Value
	Line  int // The script had reached this one, or it is 0 if no Lua function was running.
}

// Raise raises any value as an error. It does not return.
func (m *Machine) Raise(v Value) {
	m.failure = Failure{Value: v}
	for i := len(m.frames) - 1; i >= 0 && m.failure.Line == 0; i-- {
		m.failure.Line = m.frames[i].line()
	}
	m.raising = true
	panic(&m.failure)
}

// Fail raises a message that begins with the script's present position. It does not return.
func (m *Machine) Fail(format string, args ...any) {
	m.Raise(m.NewString(m.Where(1) + fmt.Sprintf(format, args...)))
}

// fault is Fail for an operation that a native may ask for too. C then gives no position.
func (m *Machine) fault(format string, args ...any) {
	if f := m.frame(); f.closure != nil && !f.code[f.pc-1].op.calls() {
		m.Fail(format, args...)
	}
	m.Raise(m.NewString(fmt.Sprintf(format, args...)))
}

// Try runs body, and returns the error that it raises, if any. The stack is then as it was before.
func (m *Machine) Try(body func()) (failure Failure, failed bool) {
	depth, top, nesting := len(m.frames), m.top, m.nesting
	defer func() {
		if m.raising {
			_ = recover()
			failure, failed = m.failure, true
			m.frames, m.top, m.nesting, m.raising = m.frames[:depth], top, nesting, false
			m.fuel -= SlowFuel
		}
	}()
	body()
	return
}

// Where returns a position such as "user_script:3: ". Level 1 is the running Lua function, or the caller of the running native,
// level 2 is the caller of that, and so on. It returns "" for a native, and for a function that has made a tail call.
func (m *Machine) Where(level int) string {
	m.Spend(min(level, len(m.frames)))
	for i := len(m.frames) - 1; i >= 0 && level > 0; i-- {
		f := &m.frames[i]
		if level == 1 && f.closure != nil {
			return m.Chunk() + ":" + strconv.Itoa(f.line()) + ": "
		}
		if level--; f.tail {
			level--
		}
	}
	return ""
}

// line returns 0 for a native.
func (f *frame) line() int {
	if f.closure == nil {
		return 0
	}
	return int(f.sites[max(f.pc-1, 0)].line)
}

// unnamed is in place of an operand's number for a value that is not an operand.
const unnamed = -1

// originOf names an operand of the running instruction.
func (m *Machine) originOf(operand int) origin {
	if len(m.frames) == 0 || operand == unnamed {
		return origin{}
	}
	f := m.frame()
	if f.closure == nil || f.pc == 0 {
		return origin{}
	}
	origins := f.origins[f.sites[f.pc-1].origins:f.sites[f.pc].origins] // A function ends with a return that no error names.
	if operand >= len(origins) {
		return origin{}
	}
	return origins[operand]
}

func (m *Machine) failOperand(action string, v Value, operand int) {
	if o := m.originOf(operand); o.kind != "" {
		m.Fail("attempt to %s %s '%s' (a %s value)", action, o.kind, o.name, v.Type())
	}
	m.Fail("attempt to %s a %s value", action, v.Type())
}
