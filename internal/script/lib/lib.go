// Package lib has the libraries that Redis gives its scripts: cjson, cmsgpack, bit and struct.
// Their results and the texts of their errors are those of Redis.
//
// As package sandbox requires, Lua walks and builds the tables, and Go reads and writes the bytes.
package lib

import (
	_ "embed"

	"github.com/harrowgate/tappet/internal/script/sandbox"
)

var (
	//go:embed cjson.lua
	cjsonSource string
	//go:embed cmsgpack.lua
	cmsgpackSource string

	cjson, cmsgpack     = sandbox.NewLibrary(cjsonSource), sandbox.NewLibrary(cmsgpackSource)
	bitwise, structured = allNative("bit"), allNative("struct")
)

// Install adds the libraries to a sandbox.
func Install(s *sandbox.Sandbox) {
	writer, reader, pack := new(jsonWriter), new(jsonReader), new(messagePack)
	s.Install(cjson, sandbox.Natives{
		"begin": writer.begin, "put": writer.put, "putKey": writer.putKey, "putText": writer.putText, "finish": writer.finish,
		"open": reader.open, "token": reader.token, "expected": reader.expected, "tooDeep": reader.tooDeep,
	})
	s.Install(cmsgpack, sandbox.Natives{
		"begin": pack.begin, "put": pack.put, "putArray": pack.putArray, "putMap": pack.putMap, "finish": pack.finish,
		"open": pack.open, "take": pack.take, "offset": pack.offset,
	})
	s.Install(bitwise, bitNatives)
	s.Install(structured, sandbox.Natives{"pack": structPack, "unpack": structUnpack, "size": structSize})
}

// allNative returns a library that shows scripts its natives as they are.
func allNative(name string) sandbox.Library {
	return sandbox.NewLibrary("local go, box = ... box.globals." + name + " = box.seal(go)")
}
