package backup

import (
	"bytes"
	"encoding/json"
	"slices"
)

// MarshalBinary puts the data after a line of JSON. Inside it, as base64, the data took almost half of a backup's time.
func (c chunk) MarshalBinary() ([]byte, error) {
	head := c
	head.Data = nil
	line, err := json.Marshal(head)
	return slices.Concat(line, []byte("\n"), c.Data), err
}

func (c *chunk) UnmarshalBinary(text []byte) error {
	line, data, _ := bytes.Cut(text, []byte("\n"))
	err := json.Unmarshal(line, c)
	c.Data = append(c.Data, data...)
	return err
}
