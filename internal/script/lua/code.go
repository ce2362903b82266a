package lua

import "unsafe"

// A Program is a compiled script. Threads may share it.
type Program struct {
	main  *closure
	bytes int
}

// Main returns the script as a function.
func (p *Program) Main() Value { return p.main.value() }

// HeldBytes returns about how much memory the program takes.
func (p *Program) HeldBytes() int { return p.bytes }

// A prototype is a compiled function.
type prototype struct {
	code       []instruction
	registers  int
	parameters int
	variadic   bool
	captures   []source

	// These are only for errors.
	sites   []site // There is one for each instruction.
	origins []origin
}

// A source says where the function that makes a closure has a variable which that captures.
type source struct {
	captured bool // It is among its own captured values, and not in a register.
	at       uint8
}

// A site is where an instruction comes from.
type site struct {
	line    int32
	origins int32 // Those of its operands begin here.
}

// An origin is how an error names a value, such as local 'x'. The zero value is for one that has no name.
type origin struct{ kind, name string }

// A closure has a copy of each variable that it captures. If the variable can change, that is a cell.
type closure struct {
	*prototype
	captured []Value
	shared   bool // It belongs to its Program.
	marking
}

type cell struct {
	content Value
	marking
}

// An instruction's a, b and c are mostly registers of its function, x is a number or a place in the code, and k is a constant.
type instruction struct {
	op      opcode
	a, b, c uint8
	x       int32
	k       Value
}

const (
	instructionBytes = int(unsafe.Sizeof(instruction{}) + unsafe.Sizeof(site{}))
	originBytes      = int(unsafe.Sizeof(origin{}))
	prototypeBytes   = int(unsafe.Sizeof(prototype{}))

	// registersMax is Lua's limit for one function. A window is long enough that no register needs its bounds checked.
	registersMax, windowLength = 250, 256
	// A count of values in an instruction may be open. It is then set by the instruction that makes the values, through the top of the stack.
	open = 255
	// A constant key of 1 to nameBytesMax bytes has instructions of its own, which use no fuel to compare it.
	nameBytesMax = 40
)

type window = [windowLength]Value

type opcode uint8

const (
	opMove       opcode = iota // a = b
	opConstant                 // a = k
	opInput                    // a = input x
	opCaptured                 // a = captured value b
	opNewCell                  // a = a new cell that holds a
	opLoadCell                 // a = what cell b holds
	opStoreCell                // cell a holds b
	opNewClosure               // a = a closure of k's prototype
	opDots                     // c values from a = ...
	opArgTable                 // a = a table of ..., with their number as n

	opNewTable // a = a table with x positions, and room for b other keys
	opSetList  // a[x+1], a[x+2] and so on = the b values after a
	opGet      // a = b[c]
	opGetAt    // a = b[k], where k is the number x+1
	opGetField // a = b[k], where k is a name, and x is its hash
	opMethod   // a, a+1 = b[k], b; and x is the entry of that name among the methods of strings, or -1
	opSet      // a[b] = c
	opSetField // a[k] = c, where k is a name

	opAdd // a = b + c, and likewise for the next five
	opSubtract
	opMultiply
	opDivide
	opModulo
	opPower
	opAddK // a = b + k, where k is a number, and likewise for the next five
	opSubtractK
	opMultiplyK
	opDivideK
	opModuloK
	opPowerK
	opNegate // a = -b
	opNot    // a = not b
	opLength // a = #b
	opConcat // a = b .. and so on up to c

	// Each of these goes to x if its test gives a, which is 0 for false and 1 for true.
	opTest          // b
	opEqual         // b == c
	opEqualK        // b == k
	opLess          // b < c
	opLessEqual     // b <= c
	opLessK         // b < k, where k is a number, and likewise for the next three
	opLessEqualK    // b <= k
	opGreaterK      // b > k
	opGreaterEqualK // b >= k

	opJump // go forward to x
	opLoop // go back to x

	// A loop's state is in a, a+1 and a+2, and its variables follow.
	opBeginCount // check the start, the limit and the step, and go to the opCount at x
	opCount      // count on, and go back to x unless that passes the limit
	opBeginEach  // go to the opEach at x
	opEach       // get c values from the iterator, and go back to x unless the first is nil

	opCall       // c values from a = a(the b values after a)
	opCallNative // the same, but k is the function
	opTailCall   // return a(the b values after a); for a native, the next instruction does the returning
	opReturn     // return b values from a

	opRefuel // No code has this. It stands for a loop that has used up the fuel.
)

func (op opcode) calls() bool { return opEach <= op && op <= opTailCall }
