// Package forms draws random commands of every family, well formed or not, for tests that compare two ways of running them.
package forms

// A form is a pattern for a command, or for several with " ; " between them. A word that is in the vocabulary
// stands for one of its choices, each of which is a form too. After such a word, ? may leave it out and * may repeat it.
// To compare a new family of commands, add its forms here.

// OfValkey has the forms that are compared with Valkey, with | between them.
var OfValkey = map[string]string{
	"strings": `GET key | MGET key key* | STRLEN key | SET key value | SET key value option* | SET key value option option* |
		SETNX key value | SETEX key s value | PSETEX key ms value | MSET pair pair* | MSETNX pair pair* | GETDEL key | GETSET key value |
		GETEX key life* | SET key value IFEQ value option* | DELIFEQ key value | INCR key | DECR key | INCRBY key value | DECRBY key value | INCRBYFLOAT key amount |
		APPEND key value | SETRANGE key index value | GETRANGE key index index | SUBSTR key index index |
		MSETEX 2 pair pair option* | MSETEX few pair | SET key text | LCS key key lcs* | PING value? | ECHO value`,

	"bits": `SET key text | SETBIT key offset bit | GETBIT key offset | GET key | BITCOUNT key index* | BITCOUNT key index offset unit |
		BITPOS key bit index* | BITPOS key bit index offset unit | BITOP bitop key key key* | BITFIELD key step step* | BITFIELD_RO key step*`,

	"keys": `fill | fill | EXISTS key key* | TOUCH key key* | TYPE key | DEL key key* | UNLINK key | RENAME key key | RENAMENX key key |
		COPY key key copy* | TTL key | PTTL key | EXPIRETIME key | PEXPIRETIME key | PERSIST key | EXPIRE key s when* | PEXPIRE key ms when* |
		EXPIREAT key at when* | PEXPIREAT key atms when* | DBSIZE | SCAN 0 COUNT 1000 match? type?`,

	"sort": `RPUSH key small small* | SADD key small member* | ZADD key score small | LRANGE key 0 -1 | SORT key sort* | SORT_RO key sort* |
		MSET {t}1 3 {t}2 2.5 {t}3 -1 {t}4 10 {t}5 7 ; SORT key BY {t}* picks* | SORT key BY {t}*->f | DEL {t}2 ; HSET {t}2 f small |
		DEL {t}a ; RPUSH {t}a member* ; SORT {t}a BY nosort sort* | DEL {t}a ; ZADD {t}a scored scored* ; SORT {t}a BY nosort sort*`,

	"hashes": `HSET key field field* | HSET key field field* | HMSET key field* | HSETNX key field | HGET key member | HMGET key member* |
		HDEL key member* | HGETDEL key FIELDS small member member* | HEXISTS key member | HLEN key | HSTRLEN key member | HGETALL key |
		HKEYS key | HVALS key | HINCRBY key member value | HINCRBYFLOAT key member amount | HSCAN key cursor scan* |
		HRANDFIELD key every withvalues? | DEL {t}a ; HSET {t}a field ; HRANDFIELD {t}a few? withvalues?`,

	"fields that expire": `HSET key field field* | HSETEX key setting* FIELDS 1 field | HSETEX key life FIELDS 2 field field | HSETEX key life? FIELDS few field |
		HGETEX key life* members | HEXPIRE key s when* members | HPEXPIRE key ms when? members | HEXPIREAT key at when? members |
		HPEXPIREAT key atms when? members | HPERSIST key members | HTTL key members | HPTTL key members | HEXPIRETIME key members |
		HPEXPIRETIME key members | HDEL key member | HLEN key | HGETALL key | HINCRBY key member small | HSETNX key field | HSCAN key 0 |
		HRANDFIELD key 100 | RENAME key key | COPY key key REPLACE`,

	"sets": `SADD key member* | SADD key member member member* | SREM key member* | SCARD key | SISMEMBER key member | SMISMEMBER key member* |
		SMEMBERS key | SMOVE key key member | SUNION key* | SINTER key* | SDIFF key* | SUNIONSTORE key key* | SINTERSTORE key key* |
		SDIFFSTORE key key* | SINTERCARD keys most* | SSCAN key cursor scan* | SPOP key every | SRANDMEMBER key every |
		DEL {t}a ; SADD {t}a member? ; SRANDMEMBER {t}a few* ; SPOP {t}a few*`,

	"sorted sets": `ZADD key scored scored* | ZADD key scored scored* | ZADD key zadd* scored* | ZINCRBY key scored | ZREM key member* | ZCARD key |
		ZSCORE key member | ZMSCORE key member* | ZRANK key member withscore* | ZREVRANK key member withscore? | ZSCAN key cursor scan* |
		ZRANGE key index index range* | ZRANGE key bound bound BYSCORE range* | ZREVRANGE key index index range? | ZRANGE key 0 -1 WITHSCORES |
		ZRANGEBYSCORE key bound bound range* | ZREVRANGEBYSCORE key bound bound range* | ZCOUNT key bound bound |
		ZRANGESTORE key key index index range* | ZRANGESTORE key key bound bound BYSCORE range* |
		ZREMRANGEBYRANK key index index | ZREMRANGEBYSCORE key bound bound | ZPOPMIN key few* | ZPOPMAX key few? | ZMPOP keys extreme count* |
		ZUNION keys scoring* | ZINTER keys scoring* | ZDIFF keys scoring? | ZINTERCARD keys most* |
		ZUNIONSTORE key keys scoring* | ZINTERSTORE key keys scoring* | ZDIFFSTORE key keys scoring? |
		ZRANDMEMBER key every | DEL {t}a ; ZADD {t}a scored ; ZRANDMEMBER {t}a few? range?`,

	"members in order": `ZADD key 0 member 0 member 0 member | ZRANGEBYLEX key lex lex range* | ZREVRANGEBYLEX key lex lex range* |
		ZRANGE key lex lex BYLEX range* | ZRANGESTORE key key lex lex BYLEX range* | ZLEXCOUNT key lex lex | ZREMRANGEBYLEX key lex lex`,

	"lists": `LPUSH key member member* | RPUSH key member member* | RPUSH key member* | LPUSHX key member* | RPUSHX key member* | LPOP key few* | RPOP key few? |
		LMPOP keys end count* | LLEN key | LINDEX key index | LRANGE key index index | LRANGE key 0 -1 | LPOS key member lpos* | LSET key near member |
		LINSERT key side member member | LINSERT key side member member | LREM key index member | LTRIM key index index |
		LMOVE key key end end | RPOPLPUSH key key`,

	"pops that may block": `RPUSH key member* | ZADD key scored scored* | LRANGE key 0 -1 | ZRANGE key 0 -1 | MULTI ; bpop ; bpop ; EXEC |
		RPUSH {t}a member ; BLPOP key {t}a wait | ZADD {t}a 1 member ; BZPOPMAX key {t}a wait | RPUSH {t}a member ; BLMOVE {t}a key end end wait`,

	"streams": `XADD log newid field field* | XADD log fresh field | XADD log fresh field | XADD log trim* newid field | XADD log NOMKSTREAM fresh member* |
		XLEN log | XRANGE log edge edge count* | XREVRANGE log edge edge count? | XRANGE log - + | XDEL log id id* | XTRIM log trim trim? |
		XSETID log id setid* | XREAD reading* STREAMS log from | XREAD reading? STREAMS log log from from? | XINFO STREAM log full?`,

	"consumer groups": `XADD log fresh field | XADD log fresh field | XADD log fresh field | XDEL log id | XTRIM log MAXLEN small |
		XGROUP CREATE log team 0 MKSTREAM | XGROUP CREATE log team from creating? | XGROUP SETID log team from creating? | XGROUP managing |
		XREADGROUP GROUP team who reading* STREAMS log > | XREADGROUP GROUP team who COUNT 2 STREAMS log log > > |
		XREADGROUP GROUP team who reading? STREAMS log from | XACK log team id id* | XPENDING log team | XPENDING log team idle? edge edge few who? |
		XCLAIM log team who age id id* claiming* | XAUTOCLAIM log team who age edge count? justid? |
		XINFO STREAM log full | XINFO GROUPS log | XINFO CONSUMERS log team`,
}

// OfRedis has the forms that Redis 8 has, and Valkey lacks.
var OfRedis = map[string]string{
	"conditions": `SET key member | DIGEST key | SET key member test | DELEX key test?`,
	"bits":       `SET key text | BITOP newbitop key key* | GET key`,
	"streams": `XADD log fresh field | XADD log fresh field | XGROUP CREATE log team 0 MKSTREAM | XREADGROUP GROUP team who COUNT 3 STREAMS log > |
		XDELEX log policy* ids | XACKDEL log team policy? ids policy? | XTRIM log policy MAXLEN small | XADD log MINID id policy fresh field |
		XACK log team id id | XRANGE log - + | XPENDING log team`,
}

// Every family is mixed with these, so that its commands meet other types, absent keys and expiries.
const background = `fill | DEL key | DEL key key | EXPIRE key s | TTL key | TYPE key`

var vocabulary = map[string]string{
	"key":    `{t}a | {t}b | {t}/\x00`,
	"keys":   `1 key | 2 key key | 2 key key | 3 key key key | 0 key | 99 key | x key`,
	"fill":   `SET key value | HSET key field | SADD key member | ZADD key 0 member | RPUSH key member`,
	"value":  `1 | -7 | 0 | ann | '' | a\r\nb | 07 | \x201 | +1 | -0 | 9223372036854775807 | -9223372036854775808`,
	"text":   `ohmytext | mynewtext | seventeen\x20bytes\xff\xff | \xff\xff\xff\xff\xff\xff\xff\xff\xff | \x00\x00\x00\x00\x00\x00\x00\x00\x00\x01 | ''`,
	"amount": `1 | 0.1 | 0.2 | -1.5 | 5e3 | .5 | 3. | 1e-20 | 1e400 | 1e5000 | 17179869184.25 | inf | nan | \x201 | 1_0 | ann | ''`,
	"member": `a | b | c | ab | 1 | 2 | '' | \xff`,
	"small":  `1 | 2 | 3 | 4 | 5`,
	"few":    `small | small | 0 | -1 | -3 | x | -9223372036854775808`,
	"index":  `few | 0 | 1 | -1 | -2 | -30 | 30 | 9223372036854775807`,
	"near":   `small | 0 | -1 | -2 | -30 | x`,           // Valkey's LSET would cut a larger index to 32 bits.
	"every":  `100 | 100 | 0 | x | 9223372036854775807`, // It leaves a command no room for chance.
	"pair":   `key value`,
	"field":  `member value`,
	"count":  `COUNT few | COUNT small | WHAT`,
	"most":   `LIMIT few | WHAT`,

	"option": `NX | XX | GET | KEEPTTL | EX s | PX ms | EXAT at | PXAT atms | nX | GET | WHAT`,
	"life":   `EX s | PX ms | EXAT at | PXAT atms | PERSIST | KEEPTTL | NX`,
	"when":   `NX | XX | GT | LT | gT | WHAT`,
	"test":   `IFEQ member | IFNE member | IFDEQ digest | IFDNE digest`,
	"digest": `e6c632b61e964e1f | E6C632B61E964E1F | 2d06800538d394c2 | 12`,
	"lcs":    `LEN | IDX | IDX WITHMATCHLEN | MINMATCHLEN few | WHAT`,
	"copy":   `REPLACE | DB 0 | DB x | WHAT`,
	"type":   `TYPE string | TYPE list`,
	"match":  `MATCH glob`,
	"glob":   `* | *a | {t}? | *[a-b] | *[^a] | *[b-a]* | *\\/* | **t*? | *[ | a`,
	"cursor": `0 | 0 | 0 | x`,
	"scan":   `match | COUNT few | NOVALUES | NOSCORES | TYPE set`,
	"sort":   `ALPHA | picks | picks`,
	"picks":  `ASC | DESC | LIMIT few few | GET # | GET {t}* | GET {t}*->f | STORE key | WHAT`,

	"bit":      `0 | 1 | 0 | 1 | 2 | x`,
	"offset":   `few | 7 | 8 | 63 | 70 | 130 | 4294967296`,
	"unit":     `BIT | BYTE | BIT | WHAT`,
	"bitop":    `AND | OR | XOR | NOT | WHAT`,
	"newbitop": `DIFF | DIFF1 | ANDOR | ONE`,
	"step":     `GET width place | SET width place operand | INCRBY width place operand | OVERFLOW overflow`,
	"width":    `u1 | i1 | u4 | i5 | u8 | i8 | I16 | u63 | i64 | u8 | i8 | i64 | u64`,
	"place":    `0 | 0 | 3 | #1 | #2 | offset`,
	"operand":  `1 | -1 | 100 | -100 | 255 | 9223372036854775807 | -9000000000000000000 | x`, // Below that, Valkey saturates upwards.
	"overflow": `WRAP | SAT | SAT | FAIL | FAIL | WHAT`,

	"members": `FIELDS 1 member | FIELDS 2 member member | FIELDS 3 a b c | FIELDS 3 a b c | FIELDS few member`, // Valkey 9.1.0 takes any word for FIELDS.
	"setting": `life | XX | FNX | FXX`,

	"withvalues": `WITHVALUES | WITHVALUES | WHAT`,
	"score":      `small | small | 0 | -1 | 1.5 | 0.1 | 1e20 | 1.25e-7 | 123456789012345678 | inf | -inf | +Infinity | odd`,
	"odd":        `nan | x | 1e400 | 1e-400 | ''`,
	"scored":     `score member`,
	"bound":      `score | -inf | +inf | (1 | (3 | (0 | (inf | (-inf`,
	"lex":        `- | + | - | + | [a | (a | [b | (c | [ | ( | a`,
	"zadd":       `NX | XX | GT | LT | CH | INCR`,
	"withscore":  `WITHSCORE | WITHSCORE | WHAT`,
	"range":      `WITHSCORES | WITHSCORES | REV | LIMIT few few | LIMIT 0 few | WHAT`,
	"extreme":    `MIN | MAX | mIN | WHAT`,
	"scoring":    `WITHSCORES | WITHSCORES | WEIGHTS score score | AGGREGATE extreme | AGGREGATE SUM`,

	"end":  `LEFT | RIGHT | lEFT | rIGHT | WHAT`,
	"side": `BEFORE | AFTER | bEFORE | aFTER | WHAT`,
	"lpos": `RANK few | COUNT few | MAXLEN few | COUNT 0 | WHAT`,

	"wait": `0 | 0 | 1 | 0.001 | 1e3 | -1 | x | 1e30`,
	"bpop": `BLPOP key key* wait | BRPOP key key* wait | BZPOPMIN key key* wait | BZPOPMAX key wait | BLMOVE key key end end wait |
		BRPOPLPUSH key key wait | BLMPOP wait keys end count? | BZMPOP wait keys extreme count?`,

	"log":      `{t}1 | {t}1 | {t}1 | {t}1 | {t}2 | {t}a`, // The background leaves the first two alone, so they grow long.
	"id":       `0 | 1 | 1-1 | 2 | 5 | 5-1 | 5-2 | 5-3 | 5-4 | 5-6 | 5-9 | 5-1 | 5-2 | 5-0 | oddid`,
	"oddid":    `7 | 5-18446744073709551615 | 18446744073709551615-18446744073709551615 | 18446744073709551616 | 05-01 | 1- | -1 | 1-1-1 | x | - | + | ''`,
	"ids":      `IDS 1 id | IDS 2 id id | IDS 3 id id id | IDS few id`,
	"fresh":    `5-*`,
	"newid":    `id | 0-* | 1-* | 2-* | 1-1-* | x-*`,
	"edge":     `id | id | - | - | + | + | (5 | (5-2 | (0-0 | (- | (18446744073709551615-18446744073709551615`,
	"from":     `id | id | 0 | $ | + | >`,
	"trim":     `MAXLEN few | MAXLEN = small | MAXLEN ~ few | MINID id | MINID ~ 1 | MINID ~ 9 | MAXLEN ~ 1 LIMIT few | LIMIT 0 | LIMIT 1000 | WHAT`,
	"setid":    `ENTRIESADDED few | ENTRIESADDED 100 | MAXDELETEDID id | WHAT`,
	"reading":  `count | COUNT 1 | NOACK | BLOCK -1 | BLOCK x`,
	"full":     `FULL | FULL | FULL count | WHAT`,
	"team":     `g | g | g | g\xff | ''`,
	"who":      `ann | ann | an | \xff | ''`,
	"creating": `MKSTREAM | ENTRIESREAD few | WHAT`,
	"managing": `DESTROY log team | CREATECONSUMER log team who | DELCONSUMER log team who | WHAT log | DESTROY log`,
	"age":      `0 | 0 | 0 | -1 | 500000 | x`,
	"idle":     `IDLE age`,
	"claiming": `FORCE | FORCE | JUSTID | IDLE 1000000 | TIME 5 | RETRYCOUNT few | LASTID id | WHAT`,
	"justid":   `JUSTID`,
	"policy":   `KEEPREF | DELREF | ACKED | ACKED`,
}
