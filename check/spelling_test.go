package check_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
)

// A spelling is a file, and its verdict or a part of the error that it must get.
type spelling struct{ name, text, want string }

func checkSpellings(t *testing.T, spellings []spelling) { checkSpellingsWith(t, unhurried, spellings) }

func checkSpellingsWith(t *testing.T, options check.Options, spellings []spelling) {
	for _, s := range spellings {
		result, err := check.Files(t.Context(), []string{writeFile(t, t.TempDir(), "h", s.text)}, options)
		isVerdict := new(check.Verdict).UnmarshalText([]byte(s.want)) == nil
		if isVerdict && (err != nil || result.Verdict.String() != s.want) || !isVerdict && (err == nil || !strings.Contains(err.Error(), s.want)) {
			t.Errorf("%s: want %s, got %v\n%s", s.name, s.want, err, result)
		}
	}
}

func TestALineThatCouldBeMisreadIsRefused(t *testing.T) {
	const set = `{"op":"set","keys":["k"],"values":["a"],"call":1,"return":2,"outcome":"ok"}` + "\n"
	then := func(fields string) string { return set + `{"keys":["k"],"call":3,"return":4,` + fields + "}\n" }
	setB := func(fields string) string { return then(`"op":"set","values":["b"],"outcome":"ok",` + fields) }
	checkSpellings(t, []spelling{
		{"two outcomes", then(`"op":"get","outcome":"ok","saw":["zz"],"outcome":"failed"`), `"outcome" is given twice`},
		{"two lists of keys", then(`"op":"get","keys":["j"],"outcome":"ok","saw":["a"],"saw":[null]`), `"keys" is given twice`},
		{"two lines run together", then(`"op":"get","outcome":"ok","saw":["zz"],"op":"get","outcome":"unknown"`), `"op" is given twice`},
		{"a condition taken back", setB(`"if":"absent","if":null`), `"if" is given twice`},
		{"a name repeated in other letters", setB(`"if":"absent","\u0069f":"none"`), `"if" is given twice`},
		{"cond for if", setB(`"cond":"absent"`), `no field "cond"`},
		{"If for if", setB(`"If":"absent"`), `no field "If"`},
		{"ttl for ttl_ms", setB(`"ttl":1`), `no field "ttl"`},
		{"an empty if", setB(`"if":""`), `"if" is ""`},
		{"expect with no if", setB(`"expect":"z"`), `"expect" goes with`},
		{"an empty expect with another if", setB(`"if":"present","expect":""`), `"expect" goes with`},
		{"an expiry of 0", setB(`"ttl_ms":0`), `"ttl_ms" must be positive`},
		{"by on a set", setB(`"by":1`), `"by" means nothing for set`},
		{"a count in values", then(`"op":"incr","values":["1"],"outcome":"ok"`), `"values" means nothing for incr`},
		{"keep_ttl on a del", then(`"op":"del","keep_ttl":false,"outcome":"ok"`), `"keep_ttl" means nothing for del`},
		{"a failed read that saw something", then(`"op":"get","outcome":"failed","saw":["zz"]`), `"saw" means nothing`},
		{"a number for a text", then(`"op":"incr","outcome":"ok","saw":[1]`), `expected '"'`},
		{"one key counted twice", `{"op":"incr","keys":["k","k"],"call":3,"return":4,"outcome":"ok","saw":["1","2"]}`, "a key twice"},
		{"an operation in a watermark", then(`"watermark":9,"op":"get","outcome":"ok","saw":["zz"]`), "means nothing for a watermark"},

		{"fields of one's own, and nulls", setB(`"x_node":{"id":[1]},"if":null,"by":null`), "valid"},
		{"a watermark", set + `{"watermark":2}` + "\n" + `{"watermark":9223372036854775807}`, "valid"},
		{"a byte order mark", "\ufeff" + set, "valid"},
		{"UTF-16", "\xff\xfe" + strings.Join(strings.Split(set, ""), "\x00") + "\x00", "valid"},
		{"gzip", "\x1f\x8b\x08\x00", "compressed with gzip"},
		{"an escape", then(`"op":"get","outcome":"ok","saw":["\u0061"]`), "valid"},
		{"a count that wraps round", strings.Replace(then(`"op":"incr","outcome":"ok","saw":["-9223372036854775808"]`), `"a"`, `"9223372036854775807"`, 1), "invalid"},
	})
}

func edn(process, kind, f, value string) string {
	return "{:process " + process + ", :type :" + kind + ", :f :" + f + ", :value " + value + "}\n"
}

// ednOp is an invocation and its completion. A value may be followed by more fields.
func ednOp(f, asked, got string) string { return edn("0", "invoke", f, asked) + edn("0", "ok", f, got) }

func TestABadJepsenHistoryDoesNotPassByItsSpelling(t *testing.T) {
	write := func(value string) string { return ednOp("write", value, value) }
	read := func(value string) string { return ednOp("read", "nil", value) }
	readKey := func(key, value string) string { return ednOp("read", "nil, :key "+key, value+", :key "+key) }
	const log = "0 :invoke :write 1\n0 :ok :write 1\n"
	checkSpellings(t, []spelling{
		{"plain", write("1") + read("1"), "valid"},
		{"a big integer", write("1") + read("1N"), "valid"},
		{"a string for a number", write("1") + read(`"1"`), "invalid"},
		{"a fraction for an integer", write("1") + read("1.0"), "invalid"},
		{"a string for a symbol", write("a") + read(`"a"`), "invalid"},
		{"a number for a letter", write(`\a`) + read("97"), "invalid"},
		{"a map", write("{:x 1}") + write("{:y 2}") + read("{:x 1}"), "a collection"},
		{"a versioned register", ednOp("write", "[0 [nil 3]]", "[0 [1 3]]"), "a collection"},
		{"a register of pairs", write("[1 2]") + read("[1 2]"), "earlier ones have"},
		{"a stale pair", write("[1 2]") + write("[3 4]") + ednOp("read", "[1 2]", "[1 2]"), "holds a pair"},

		{"two keys", write(`1, :key "x"`) + write(`2, :key "y"`) + readKey(`"x"`, "1"), "valid"},
		{"another key's value", write(`1, :key "x"`) + readKey(`"y"`, "1"), "invalid"},
		{"a key by another name", write(`1, :register "x"`), "the meaning of :register"},
		{"two values", write("1") + read("2, :value 1"), ":value is given twice"},

		{"the nemesis last", write("1") + "{:process :nemesis,:type :info,:f :start}", "valid"},
		{"the nemesis first", strings.Repeat(edn(":nemesis", "info", "start", "nil"), 30_000) + write("1"), "valid"},
		{"a client with a name", write("1") + edn(":c1", "invoke", "get", "nil") + edn(":c1", "ok", "get", "7"), "must be a number or :nemesis"},
		{"a client with a string", write("1") + edn(`"c1"`, "invoke", "read", "nil") + edn(`"c1"`, "ok", "read", "7"), "must be a number or :nemesis"},
		{"two at once", edn("0", "invoke", "write", "1") + write("2"), "has not completed"},

		{"indexes out of order", edn("1", "invoke", "read", "nil, :index 2") + write("1, :index 0") + edn("1", "ok", "read", "nil, :index 3"), "sort the events"},
		{"times out of order", edn("1", "invoke", "read", "nil, :time 30") + write("1, :time 10") + edn("1", "ok", "read", "nil, :time 40"), "sort the events"},
		{"times out of order, and only some indexes", edn("0", "invoke", "write", "1, :time 30, :index 0") + edn("0", "ok", "write", "1, :time 40, :index 1") + read("1, :time 20"), "sort the events"},
		{"times that are not whole", write("1, :time 3.5") + ednOp("read", "nil, :time 1.5", "1, :time 2.5"), "must be a 64-bit integer"},
		{"indexes in quotes", write(`1, :index "3"`) + read("1"), "must be a 64-bit integer"},

		{"a discarded write", "#_" + edn("0", "invoke", "write", "7") + "#_" + edn("0", "ok", "write", "7") + read("7"), "discards"},
		{"a discarded write with a tag", "#_#jepsen.history.Op" + edn("0", "invoke", "write", "7") + read("7"), "discards"},
		{"a discarded value", write("#_ 7 1") + read("7"), "invalid"},
		{"a tag", "#jepsen.history.Op" + write("1") + read("1"), "valid"},
		{"brackets beyond any stack", write(strings.Repeat("[", 5e6) + strings.Repeat("]", 5e6)), "brackets"},
		{"the failure of something else", edn("0", "invoke", "write", "1") + edn("0", "fail", "read", "nil") + read("1"), "not what process 0 invoked"},

		{"a cas that did not happen", write("1") + edn("0", "invoke", "cas", "[1 2]") + edn("0", "fail", "cas", "[1 2]"), "valid"},
		{"the nemesis in a log", log + ":nemesis :info :start nil\n", "valid"},
		{"perhaps cut from 12", log + "1 :invoke :read nil\n1 :ok :read 1", "cut off"},
		{"a name in a log", log + "n1 :invoke :get nil\nn1 :ok :get 7\n", "looks like an operation"},
		{"JSON in a log", log + `{"op":"get","keys":["register"]}` + "\n", "looks like an operation"},
		{"EDN in a log", log + read("2"), "looks like an operation"},
		{"a key and a value in a log", "0 :invoke :write \"x\" 1\n0 :ok :write \"x\" 1\n1 :invoke :read \"x\" nil\n1 :ok :read \"x\" 2\n", "what follows the value"},
		{"a discarded write in a log", log + "#_ 0 :invoke :write 7\n1 :invoke :read nil\n1 :ok :read 7\n", "struck out"},
		{"a write in a comment of a log", log + "; 0 :invoke :write 7\n1 :invoke :read nil\n1 :ok :read 7\n", "struck out"},
		{"words after a bracket", log + "1 :invoke :read nil\n1 :ok :read 1] 2\n", "expected a process"},
		{"a lost newline", log + "1 :invoke :read nil\n:nemesis :info :start nil 1 :ok :read 2\n", "two operations"},
		{"another value", log + "1 :invoke :write 2\n1 :ok :write 3\n", "not what process 1 invoked"},
		{"another function", log + "1 :invoke :write 2\n1 :ok :read 2\n", "not what process 1 invoked"},
		{"another key", "0 :invoke :read [:a nil]\n0 :ok :read [:b nil]\n", "not what process 0 invoked"},
	})
}

func TestAnOpInMemoryIsHeldToTheSameRules(t *testing.T) {
	k := []string{"k"}
	counted := []history.Op{{Kind: history.Incr, Keys: k, Outcome: history.OK, Saw: []history.Value{history.Some("1")}}}
	if result, err := check.Ops(t.Context(), counted, unhurried); result.Verdict != check.Valid {
		t.Errorf("an Incr with no By must add 1: %v\n%s", err, result)
	}
	for _, op := range []history.Op{
		{Kind: history.Del, Keys: k, Expect: "a", Outcome: history.OK},
		{Kind: history.Incr, Keys: k, Values: []string{"1"}, Outcome: history.OK},
	} {
		line, _ := op.MarshalJSON()
		_, inMemory := check.Ops(t.Context(), []history.Op{op}, unhurried)
		_, inFile := check.Files(t.Context(), []string{writeFile(t, t.TempDir(), "h", string(line))}, unhurried)
		if inMemory == nil || inFile == nil {
			t.Errorf("%s: %v, and from a file %v", line, inMemory, inFile)
		}
	}
}

func TestADashIsStandardInput(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func(stdin *os.File) { os.Stdin = stdin }(os.Stdin)
	os.Stdin = reader
	long := strings.Repeat("x", 64)
	writer.WriteString(`{"client":5,"op":"get","keys":["k"],"call":3,"return":4,"outcome":"ok","saw":["` + long + `"]}`)
	writer.Close()
	result, err := check.Files(t.Context(), []string{"-"}, unhurried)
	if result.Verdict != check.Invalid || result.Core[0].Client != 5 || result.Core[0].Saw[0].Text != long {
		t.Errorf("%v\n%s", err, result)
	}
}

func TestATransactionThatCouldBeMisreadIsRefused(t *testing.T) {
	txn := func(outcome string, steps ...string) string {
		return `{"op":"txn","steps":[{` + strings.Join(steps, "},{") + `}],"call":1,"return":2,"outcome":"` + outcome + `"}`
	}
	const set, get = `"op":"set","key":"k","value":"a"`, `"op":"get","key":"k"`
	checkSpellings(t, []spelling{
		{"its own write", txn("ok", set, get+`,"saw":"a"`), "valid"},
		{"not its own write", txn("ok", set, get+`,"saw":null`), "invalid"},
		{"a guard", txn("ok", `"op":"get","key":"j","if":"present"`, set), "invalid"},
		{"a count", txn("ok", `"op":"incr","key":"k","saw":"1"`), "valid"},
		{"a null in a write", txn("ok", set, set+`,"if":null,"saw":null`), "write [null], or leave it out"},
		{"a null in a guard", txn("ok", get+`,"if":"present","saw":null`), "write [null], or leave it out"},
		{"a write that found nothing", txn("ok", set+`,"saw":[null]`), "valid"},
		{"a write that missed the one before", txn("ok", set, set+`,"saw":[null]`), "invalid"},
		{"a read of nothing", txn("ok", get), `needs "saw"`},
		{"values for value", txn("ok", `"op":"set","key":"k","values":["a"]`), `"values" means nothing`},
		{"no value", txn("ok", `"op":"set","key":"k"`), `"value" is missing`},
		{"an expiry", txn("ok", set+`,"ttl_ms":5`), `"ttl_ms" means nothing`},
		{"expect with no if", txn("ok", set+`,"expect":"b"`), `"expect" goes with`},
		{"a condition on its own write", txn("ok", set, set+`,"if":"absent"`), "only the first step"},
		{"a read that was not answered", txn("unknown", get+`,"saw":"z"`), `"saw" means nothing`},
		{"keys beside steps", `{"keys":["j"],` + txn("ok", set)[1:], `"keys" means nothing`},
	})
}

func TestJepsensOtherWorkloads(t *testing.T) {
	same := func(f, value string) string { return ednOp(f, value, value) }
	get := func(value string) string { return ednOp("get", `nil, :key "0"`, value+`, :key "0"`) }
	long := strings.Repeat("x", 30)
	appended := get(`""`) + same("put", `"`+long+`", :key "0"`) + same("append", `"1", :key "0"`) + same("append", `"2", :key "0"`)
	list := ednOp("txn", "[[:append :x 1] [:r :x nil] [:append :x 11]]", "[[:append :x 1] [:r :x [1]] [:append :x 11]]")
	registers := same("txn", "[[:write :x 1] [:write :y 1]]")
	json := func(separator, saw string) string {
		return strings.Join([]string{
			`{"process":"nemesis","type":"info","f":"start"}`,
			`{"process":0,"type":"invoke","f":"txn","value":[["append",7,1],["r",7,null]]}`,
			`{"process":0,"type":"ok","f":"txn","value":[["append",7,1],["r",7,` + saw + `]]}`,
		}, separator)
	}
	checkSpellings(t, []spelling{
		{"a counter", ednOp("read", "nil", "0") + same("add", "3") + same("add", "-5") + ednOp("read", "nil", "-2"), "valid"},
		{"a counter that loses", same("add", "3") + same("add", "-5") + ednOp("read", "nil", "3"), "invalid"},
		{"a counter that is not there yet", ednOp("read", "nil", "nil") + same("add", "3"), "valid"},
		{"a read of a text", same("put", `"1"`) + ednOp("read", "nil", `"1"`), "has no :read"},
		{"a set", same("add", "3") + ednOp("read", "nil", "#{3}"), "a collection"},
		{"a counter that is written", same("add", "3") + same("write", "3"), "earlier events are for a counter"},
		{"a mutex", same("acquire", "nil") + same("release", "nil") + same("acquire", "nil"), "valid"},
		{"a mutex held twice", same("acquire", "nil") + same("acquire", "nil"), "invalid"},
		{"a mutex with a value", same("acquire", "1") + same("acquire", "2"), "has no value"},
		{"appends", appended + get(`"`+long+`12"`), "valid"},
		{"appends out of order", appended + get(`"`+long+`21"`), "invalid"},
		{"a list", list + ednOp("txn", "[[:r :x nil] [:r :y nil]]", "[[:r :x [1 11]] [:r :y []]]"), "valid"},
		{"a list cut otherwise", list + ednOp("txn", "[[:r :x nil]]", "[[:r :x [11 1]]]"), "invalid"},
		{"registers", registers + ednOp("txn", "[[:read :x nil] [:read :y nil]]", "[[:read :x 1] [:read :y 1]]"), "valid"},
		{"registers, torn", registers + ednOp("txn", "[[:read :x nil] [:read :y nil]]", "[[:read :x 1] [:read :y nil]]"), "invalid"},
		{"two sets of registers", same("txn", "[1 [[:w :x 1]]]") + same("txn", "[2 [[:r :x nil]]]"), "valid"},
		{"another step", same("txn", "[[:cas :x 1]]"), "must be :r, :w or :append"},
		{"a JSON array", "[" + json(",\n", "[1]") + "]", "valid"},
		{"JSON lines", json("\n", "[]"), "invalid"},
		{"JSON cut off", "[" + json(",\n", "[1]"), "cut off"},
		{"JSON with two values", json("\n", `[]]],"value":[["append",7,1],["r",7,[1]`), "h:3: \"value\" is given twice"},
	})
}

func TestAFlagAboutTimeUsesJepsensTimesOrIsRefused(t *testing.T) {
	op := func(kind, f, value string, call int) string {
		asked := map[string]string{"read": "nil", "write": value}[f]
		return edn("0", "invoke", f, fmt.Sprintf("%s, :time %d000000000", asked, call)) + edn("0", kind, f, fmt.Sprintf("%s, :time %d000000000", value, call+1))
	}
	rest := op("ok", "write", "2", 60) + op("ok", "read", "1", 64)
	stale, excused := op("ok", "write", "1", 1)+rest, op("info", "write", "1", 1)+rest
	untimed := ednOp("write", "1", "1") + ednOp("read", "nil", "nil")
	for _, c := range []struct {
		text    string
		options check.Options
		want    string
	}{
		{stale, check.Options{ClockError: time.Microsecond}, "was answered 3s before"},
		{stale, check.Options{ClockError: 2 * time.Second}, "valid: one order"},
		{excused, check.Options{}, "valid: one order"},
		{excused, check.Options{UnknownWithin: 10 * time.Second}, "invalid"},
		{excused, check.Options{UnknownWithin: time.Minute}, "valid: one order"},
		{untimed, check.Options{ClockError: time.Microsecond}, "needs a :time"},
		{untimed, check.Options{UnknownWithin: time.Second}, "needs a :time"},
	} {
		result, err := check.Files(t.Context(), []string{writeFile(t, t.TempDir(), "h", c.text)}, c.options)
		if !strings.Contains(fmt.Sprint(err, result), c.want) {
			t.Errorf("with %+v, want %q: %v\n%s", c.options, c.want, err, result)
		}
	}
}
