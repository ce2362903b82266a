package lua

// A code is one function of a program. It never changes once it has been compiled.
type code struct {
	instructions []instruction
	sites        []site // There is one for each instruction.
	names        []string
	constants    []Value
	inner        []*code
	captures     []capture
	parameters   int
	hasDots      bool
	registers    int
}

// A site says, for errors, where an instruction came from.
type site struct {
	line     int32
	operands [2]uint16 // These are the places of their names in code.names.
}

// A capture says where a new function finds a variable's cell: in a register of the function that makes it, or among that one's own cells.
type capture struct {
	inRegister bool
	index      int
}

// An instruction mostly puts into register a what it makes of the operands b and c.
type instruction struct {
	a    int32
	b, c operand
	op   opcode
	when bool // A conditional jump is taken if its test gives this.
}

// An operand is a register, or the complement of a constant's number. Some instructions use one as a plain count.
type operand int16

type opcode uint8

const (
	opMove     opcode = iota // a = b
	opGlobal                 // a = the run's own global that is named b
	opNewCell                // a = a cell that holds a
	opLoad                   // a = what the cell in b holds
	opStore                  // the cell in a holds b
	opLoadOwn                // a = what the function's cell number b holds
	opStoreOwn               // the function's cell number a holds b
	opGet                    // a = b[c]
	opSet                    // a[b] = c
	opMethod                 // a, a+1 = b[c], b
	opNewTable               // a = a table with room for b items and c fields
	opSetItems               // the c registers after b are the items of table b that follow the first a
	opClosure                // a = a function with inner code number b
	opDots                   // c registers from a on = ...
	opPackDots               // a = {n = select("#", ...), ...}

	opAdd // a = b + c, and so on
	opSubtract
	opMultiply
	opDivide
	opModulo
	opPower
	opNegate // a = -b, and c is b too
	opLength // a = #b
	opConcat // a = the registers from b to c, joined

	opJump        // go to a
	opTest        // go to a if b is true
	opEqual       // go to a if b == c
	opLess        // go to a if b < c
	opLessOrEqual // go to a if b <= c
	opBeginCount  // make numbers of the three registers from b on, which are a counter, its limit and its step, and go to a
	opCount       // step counter b, and unless it has passed its limit, copy it to b+3 and go to a
	opIterate     // copy the three registers before a to a, and then do as opCall does
	opContinue    // unless b is nil, copy it to b-1 and go to a

	opCall     // c registers from a on = a(the b registers after a)
	opTailCall // the same, but a script's function takes over the frame
	opReturn   // return b registers from a on
)
