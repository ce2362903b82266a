package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"regexp"
	"slices"
	"strings"
)

// A mutant is one small change. They are numbered from 1, in the order of making.
type mutant struct {
	number int
	name   string // its function and the change, so that edits elsewhere leave it alone
	place  string // file and line
}

// A generator rewrites source so that each mutant can be switched on at run time.
type generator struct {
	mutants []mutant
	named   map[string]int

	file     *token.File
	source   []byte
	function string
	edits    []edit
}

// An edit replaces the source in [from, to). Those at one place nest, in order of rank.
type edit struct {
	from, to token.Pos
	rank     int
	text     string
}

// logs picks out statements that only write to the log.
var logs = regexp.MustCompile(`^[\w.]*(logger\(\)|Log)\.(Debug|Info|Warn|Error)\(`)

// rewrite returns the source with switches in the functions that match. Every line keeps its number.
func (g *generator) rewrite(name string, source []byte, functions *regexp.Regexp) ([]byte, error) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	g.file, g.source, g.edits = files.File(file.Pos()), source, nil
	for _, declaration := range file.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok && functions.MatchString(f.Name.Name) {
			g.function = file.Name.Name + "." + f.Name.Name
			if f.Recv != nil {
				g.function = file.Name.Name + "." + strings.TrimPrefix(g.text(f.Recv.List[0].Type), "*") + "." + f.Name.Name
			}
			ast.PreorderStack(f, nil, g.visit)
		}
	}
	if len(g.edits) > 0 {
		g.wrap(file.Name, "", `; import "`+switchPackage+`"`)
	}
	slices.SortFunc(g.edits, func(a, b edit) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.rank, b.rank)) })
	var out []byte
	copied := 0
	for _, e := range g.edits {
		out = append(append(out, source[copied:g.file.Offset(e.from)]...), e.text...)
		copied = g.file.Offset(e.to)
	}
	return append(out, source[copied:]...), nil
}

func (g *generator) visit(node ast.Node, ancestors []ast.Node) bool {
	switch node := node.(type) {
	case *ast.BlockStmt:
		g.dropStatements(node.List)
	case *ast.CaseClause:
		g.dropStatements(node.Body)
		if s, ok := ancestors[len(ancestors)-2].(*ast.SwitchStmt); ok && s.Tag == nil && len(node.List) == 1 {
			g.overrule(node.List[0])
		}
	case *ast.IfStmt:
		g.overrule(node.Cond)
		g.dropExit(node)
	case *ast.FuncDecl:
		g.dropLastCall(node)
	case *ast.ReturnStmt:
		for _, result := range node.Results {
			if isCondition(result) {
				g.overrule(result)
			}
		}
	case *ast.BinaryExpr:
		g.mutateOperator(node)
	case *ast.CallExpr:
		g.mutateMinMax(node)
	case *ast.ArrayType:
		return false // its length must stay a constant
	}
	return true
}

func isCondition(e ast.Expr) bool {
	b, ok := e.(*ast.BinaryExpr)
	return ok && b.Op.Precedence() <= token.EQL.Precedence()
}

func isOperation(e ast.Expr, operator token.Token) bool {
	b, ok := ast.Unparen(e).(*ast.BinaryExpr)
	return ok && b.Op == operator
}

// overrule makes a condition always true, and always false, unless dropping one of its parts is the subtler change.
func (g *generator) overrule(condition ast.Expr) {
	if !isOperation(condition, token.LAND) {
		g.force(condition, true)
	}
	if !isOperation(condition, token.LOR) {
		g.force(condition, false)
	}
}

func (g *generator) force(condition ast.Expr, value bool) {
	n := g.add(condition, fmt.Sprint(value))
	g.wrap(condition, fmt.Sprintf("mutant.Force(%d, %v, ", n, value), ")")
}

var boundaries = map[token.Token]token.Token{token.LSS: token.LEQ, token.LEQ: token.LSS, token.GTR: token.GEQ, token.GEQ: token.GTR}

// untyped lists the constants that keep their "+ 1" or "- 1", because passing them through a function would make them ints.
var untyped = []string{"Never", "kv.Never", "kv.Slots", "slotsPerBlock", "1<<PositionBits"}

func (g *generator) mutateOperator(e *ast.BinaryExpr) {
	operatorEnd := e.OpPos + token.Pos(len(e.Op.String()))
	switch e.Op {
	case token.LAND, token.LOR:
		for _, operand := range []ast.Expr{e.X, e.Y} {
			if !isOperation(operand, e.Op) {
				g.force(operand, e.Op == token.LAND)
			}
		}
	case token.LSS, token.LEQ, token.GTR, token.GEQ:
		g.wrap(e, fmt.Sprintf("mutant.Compare(%d, ", g.add(e, boundaries[e.Op].String())), ")")
		g.replace(e.OpPos, operatorEnd, fmt.Sprintf(", %q, ", e.Op))
	case token.ADD, token.SUB:
		if g.text(e.Y) == "1" && !slices.Contains(untyped, g.text(e.X)) {
			g.wrap(e, fmt.Sprintf("mutant.Add(%d, ", g.add(e, g.text(e.X))), ")")
			g.replace(e.OpPos, operatorEnd, ", "+e.Op.String())
		}
	}
}

func (g *generator) mutateMinMax(call *ast.CallExpr) {
	if name := map[string]string{"min": "Min", "max": "Max"}[g.text(call.Fun)]; name != "" && len(call.Args) == 2 {
		n := g.add(call, "the first")
		g.add(call, "the second")
		g.replace(call.Pos(), call.Lparen+1, fmt.Sprintf("mutant.%s(%d, ", name, n))
	}
}

func (g *generator) dropStatements(statements []ast.Stmt) {
	for _, statement := range statements {
		switch s := statement.(type) {
		case *ast.ExprStmt, *ast.IncDecStmt:
			if !logs.MatchString(g.text(s)) {
				g.drop(s, s)
			}
		case *ast.IfStmt:
			if s.Init != nil && s.Else == nil { // such as a call, and the check of its error
				g.drop(s, s.Init)
			}
		case *ast.AssignStmt:
			g.dropAssignment(s)
		}
	}
}

func (g *generator) dropAssignment(s *ast.AssignStmt) {
	switch {
	case s.Tok == token.DEFINE:
	case len(s.Rhs) == 1:
		g.drop(s, s)
	default:
		for i, value := range s.Rhs {
			variable := g.text(s.Lhs[i])
			g.wrap(value, fmt.Sprintf("mutant.Keep(%d, %s, ", g.add(s.Lhs[i], "not set to "+g.text(value)), variable), ")")
		}
	}
}

// dropExit drops an early return, break or continue. If it stands alone, overrule has done as much.
func (g *generator) dropExit(s *ast.IfStmt) {
	if body := s.Body.List; len(body) > 1 && s.Else == nil {
		switch last := body[len(body)-1].(type) {
		case *ast.ReturnStmt, *ast.BranchStmt:
			g.drop(last, last)
		}
	}
}

// dropLastCall has a function that ends by returning a call's error return nil instead.
func (g *generator) dropLastCall(f *ast.FuncDecl) {
	if f.Type.Results == nil || g.text(f.Type.Results) != "error" {
		return
	}
	if last, ok := f.Body.List[len(f.Body.List)-1].(*ast.ReturnStmt); ok {
		if call, ok := last.Results[0].(*ast.CallExpr); ok {
			g.wrap(last, fmt.Sprintf("if mutant.On(%d) { return nil }; ", g.add(call, "nil")), "")
		}
	}
}

func (g *generator) drop(s ast.Stmt, shown ast.Node) {
	g.wrap(s, fmt.Sprintf("if !mutant.On(%d) { ", g.add(shown, "nothing")), " }")
}

// add names a mutant, and returns its number.
func (g *generator) add(node ast.Node, becomes string) int {
	const runesMax = 100
	name := fmt.Sprintf("%s: %.*s → %.*s", g.function, runesMax, g.text(node), runesMax, becomes)
	g.named[name]++
	if g.named[name] > 1 {
		name += fmt.Sprintf(" (%d)", g.named[name])
	}
	g.mutants = append(g.mutants, mutant{len(g.mutants) + 1, name, fmt.Sprint(g.file.Name(), ":", g.file.Line(node.Pos()))})
	return len(g.mutants)
}

// text returns a node's source on one line.
func (g *generator) text(node ast.Node) string {
	return strings.Join(strings.Fields(string(g.source[g.file.Offset(node.Pos()):g.file.Offset(node.End())])), " ")
}

// wrap goes inside any earlier wrapping of the same text, since nodes are visited from the outside in.
func (g *generator) wrap(node ast.Node, before, after string) {
	rank := len(g.edits) + 1
	g.edits = append(g.edits, edit{node.Pos(), node.Pos(), rank, before}, edit{node.End(), node.End(), -rank, after})
}

func (g *generator) replace(from, to token.Pos, text string) {
	g.edits = append(g.edits, edit{from, to, len(g.edits) + 1, text})
}
