// Package syntax parses Lua 5.1 into a tree, in which each name is tied to its variable. Its errors are worded as in Redis.
//
// A Line in the tree is the one that Lua would name if that part failed.
package syntax

// A Variable is a local variable or a parameter. Its fields are final only once the whole source is parsed.
type Variable struct {
	Name     string
	Owner    *Function
	Used     bool
	Assigned bool // Something other than its declaration gives it a value.
	Captured bool // An inner function uses it.
}

// An Expression is a pointer to one of the types that follow.
type Expression interface{ expression() }

type (
	// A Literal's value is nil, a bool, a float64 or a string.
	Literal struct{ Value any }
	// Dots stands for a function's extra arguments.
	Dots struct{}
	// A Local names a variable of this function or of an outer one.
	Local struct{ *Variable }
	// A Global is any other name.
	Global struct {
		Name string
		Line int
	}
	// An Index is Object[Key].
	Index struct {
		Object, Key Expression
		Line        int
	}
	// A Call with a Method is Callee:Method(Arguments).
	Call struct {
		Callee    Expression
		Method    string
		Arguments []Expression
		Line      int
	}
	// A Function is a function's definition, or a whole script.
	Function struct {
		Parameters []*Variable
		Variadic   bool
		// Arg is the variable of that name which a variadic function has. Unless the function UsesDots, it is a table of the extra arguments.
		Arg      *Variable
		UsesDots bool
		Captures []*Variable // It or its inner functions use these variables of outer ones.
		Body     Block
		Line     int
	}
	// A Unary has the Operator "-", "#" or "not".
	Unary struct {
		Operator string
		Operand  Expression
		Line     int
	}
	// A Binary has its Operator as it is written.
	Binary struct {
		Operator    string
		Left, Right Expression
		Line        int
	}
	// Parentheses cut a list of values down to one.
	Parentheses struct{ Inner Expression }
	// A Table is a constructor.
	Table struct{ Fields []Field }
)

// A Field with no Key takes the table's next position.
type Field struct {
	Key, Value Expression
	Line       int
}

func (*Literal) expression()     {}
func (*Dots) expression()        {}
func (*Local) expression()       {}
func (*Global) expression()      {}
func (*Index) expression()       {}
func (*Call) expression()        {}
func (*Function) expression()    {}
func (*Unary) expression()       {}
func (*Binary) expression()      {}
func (*Parentheses) expression() {}
func (*Table) expression()       {}

// A Statement is a Block, a *Call, or a pointer to one of the types that follow.
type Statement interface{ statement() }

// A Block has a scope of its own.
type Block []Statement

type (
	// A Declaration is "local Variables = Values".
	Declaration struct {
		Variables []*Variable
		Values    []Expression
		Line      int
	}
	// A LocalFunction can use its own Variable.
	LocalFunction struct {
		Variable *Variable
		Function *Function
	}
	// An Assignment's Targets are each a *Local, a *Global or an *Index.
	Assignment struct {
		Targets, Values []Expression
		Line            int
	}
	// An If runs the first of its Branches whose condition holds.
	If struct {
		Branches []Branch
		Else     Block
	}
	// A While tests its condition before each pass.
	While Branch
	// A Repeat ends when its condition holds, and that can see the variables of its body.
	Repeat Branch
	// A NumericFor has a Step even if none was written.
	NumericFor struct {
		Variable           *Variable
		Start, Limit, Step Expression
		Body               Block
		Line               int
	}
	// A GenericFor is "for Variables in Values".
	GenericFor struct {
		Variables []*Variable
		Values    []Expression
		Body      Block
		Line      int
	}
	// A Return ends its block.
	Return struct{ Values []Expression }
	// A Break is always inside a loop.
	Break struct{}
)

// A Branch is a block with a condition.
type Branch struct {
	Condition Expression
	Body      Block
}

func (Block) statement()          {}
func (*Call) statement()          {}
func (*Declaration) statement()   {}
func (*LocalFunction) statement() {}
func (*Assignment) statement()    {}
func (*If) statement()            {}
func (*While) statement()         {}
func (*Repeat) statement()        {}
func (*NumericFor) statement()    {}
func (*GenericFor) statement()    {}
func (*Return) statement()        {}
func (*Break) statement()         {}
