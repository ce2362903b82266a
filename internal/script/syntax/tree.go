// Package syntax parses Lua 5.1 into a tree, in which each name has been resolved to its variable.
// It takes time in proportion to the source, and the tree's depth is bounded.
package syntax

// An Expr is one of the types from Nil to Chain.
type Expr any

type (
	Nil    struct{}
	Bool   bool
	Number float64
	String string
	Dots   struct{}
	// PackedDots is the table `arg`, in which a function that does not use its dots finds their values.
	PackedDots struct{}

	// A Variable is a local one. Its declaration and all its uses are the same pointer.
	Variable struct {
		Name     string
		Owner    *Function
		Captured bool // An inner function uses it.
		shadows  *Variable
	}
	Global struct {
		Name string
		Line int
	}
	Index struct {
		Table, Key Expr
		Line       int
	}
	// A Call with a Method is Function:Method(Args).
	Call struct {
		Function Expr
		Method   string
		Args     []Expr
		Line     int
	}
	Function struct {
		Parameters []*Variable
		HasDots    bool
		Body       Block
	}
	Unary struct {
		Operator string
		Operand  Expr
		Line     int
	}
	Binary struct {
		Operator    string
		Left, Right Expr
		Line        int
	}
	Table struct{ Fields []Field }
	// First is a call or the dots in parentheses, which keep only the first value.
	First struct{ Of Expr }
	// A Chain is the left end of a long expression such as a+b+c+…, cut into parts so that the tree stays shallow.
	// The leftmost operand of each part but the first is an empty Chain, which stands for the value of the part before.
	Chain struct{ Parts []Expr }
)

// A Field of a table's constructor has no Key if it is an item of the list.
type Field struct {
	Key, Value Expr
	Line       int
}

// A Statement is a *Call, or one of the types from Block to Break.
type Statement any

type (
	Block []Statement
	Local struct {
		Variables []*Variable
		Values    []Expr
	}
	Assign struct{ Targets, Values []Expr }
	If     struct {
		Conditions []Expr
		Blocks     []Block // There is one for each condition, and one more if there is an else.
	}
	While struct {
		Condition Expr
		Body      Block
	}
	Repeat struct {
		Body  Block
		Until Expr
	}
	// A For that is Numeric has one variable and three values.
	For struct {
		Numeric   bool
		Variables []*Variable
		Values    []Expr
		Body      Block
		Line      int
	}
	Return struct{ Values []Expr }
	Break  struct{}
)
