package jepsen

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"strings"

	"olympos.io/encoding/edn"
)

// parseJSON takes an array of events, or one event after another.
func (p *parser) parseJSON(text string) error {
	d := json.NewDecoder(strings.NewReader(text))
	d.UseNumber()
	array := strings.HasPrefix(strings.TrimSpace(text), "[")
	if array {
		_, _ = d.Token() // the bracket
	}
	p.line = 1
	for counted := 0; d.More(); {
		start := len(text) - len(strings.TrimLeft(text[d.InputOffset():], ", \t\r\n"))
		p.line += strings.Count(text[counted:start], "\n")
		counted = start
		e, err := jsonObject(d)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return errors.New("the file is cut off")
		} else if err != nil {
			return err
		}
		if err := p.add(e); err != nil {
			return err
		}
	}
	if array {
		if end, _ := d.Token(); end != json.Delim(']') {
			return errors.New(`the file is cut off: expected "]"`)
		}
	}
	if _, err := d.Token(); err != io.EOF {
		return errors.New("expected the end of the file")
	}
	return nil
}

// jsonObject goes field by field, since the library would let a repeated name pass.
func jsonObject(d *json.Decoder) (event, error) {
	if first, err := d.Token(); first != json.Delim('{') {
		return nil, errors.Join(err, errors.New("expected an object"))
	}
	e := event{}
	for d.More() {
		token, err := d.Token()
		if err != nil {
			return nil, err
		}
		name, _ := token.(string)
		var value any
		if err := d.Decode(&value); err != nil {
			return nil, err
		}
		if _, repeated := e[name]; repeated {
			return nil, fmt.Errorf("%q is given twice", name)
		}
		e[name] = asEDN(value)
	}
	for _, name := range []string{"process", "type", "f"} {
		if word, is := e[name].(string); is {
			e[name] = edn.Keyword(word)
		}
	}
	_, err := d.Token()
	return e, err
}

func asEDN(value any) any {
	switch v := value.(type) {
	case json.Number:
		if n, err := v.Int64(); err == nil {
			return n
		}
		if n, isInteger := new(big.Int).SetString(string(v), 10); isInteger {
			return n
		}
		n, _ := v.Float64()
		return n
	case []any:
		for i := range v {
			v[i] = asEDN(v[i])
		}
	}
	return value
}
