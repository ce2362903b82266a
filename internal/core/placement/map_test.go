package placement

import "testing"

func TestSlot(t *testing.T) {
	for key, want := range map[string]uint16{
		"123456789": 0x31c3, "foo": 12182, "{foo}:seat:4": 12182, "a{foo}{bar}": 12182, "": 0,
	} {
		if got := Slot([]byte(key)); got != want {
			t.Errorf("Slot(%q) = %d, want %d", key, got, want)
		}
	}
	if Slot([]byte("{}foo")) == Slot(nil) {
		t.Error("an empty tag was used")
	}
}

func TestDecodeRefusesDamage(t *testing.T) {
	m := found(t, 7, 3, 12)
	encoded := m.Encode()
	for i := range encoded {
		encoded[i] ^= 1
		if got, err := Decode(encoded); err == nil && !got.SamePlaces(m) {
			t.Fatalf("a flipped bit in byte %d changed the map", i)
		}
		encoded[i] ^= 1
	}
	if got, err := Decode(encoded); err != nil || !got.SamePlaces(m) {
		t.Fatal(got, err)
	}
	m.Groups[3].Former = []NodeID{8}
	if _, err := Decode(m.Encode()); err == nil {
		t.Error("a map with an unknown node was accepted")
	}
}
