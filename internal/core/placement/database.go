package placement

// A Database is one of Redis's numbered databases. The keys of database 0 hash to slots. Each of the others has one slot of its
// own, numbered after those, so that any of its keys can be used together.
//
// No table lists such a slot. It is always in the same group as one hash slot, its home, and every handoff of that takes it along.
type Database uint8

const (
	// Databases is their number, with database 0.
	Databases = 16
	// AllSlots is the number of slots, with those of the databases.
	AllSlots = Slots + Databases - 1

	homesApart = Slots / Databases
)

// Slot returns the slot that a key has in the database.
func (d Database) Slot(key []byte) uint16 {
	if d == 0 {
		return Slot(key)
	}
	return Slots + uint16(d) - 1
}

// DatabaseOf returns the database to which a slot belongs.
func DatabaseOf(slot uint16) Database { return Database(max(slot, Slots-1) - (Slots - 1)) }

// DatabaseAt returns the database whose home is the hash slot, or 0 if there is none.
func DatabaseAt(home uint16) Database {
	if home%homesApart != 0 {
		return 0
	}
	return Database(home / homesApart)
}

// Home returns the hash slot by which requests for a slot are routed. A hash slot is its own home.
func Home(slot uint16) uint16 {
	if slot < Slots {
		return slot
	}
	return uint16(DatabaseOf(slot)) * homesApart
}
