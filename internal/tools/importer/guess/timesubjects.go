package guess

import "regexp"

// This file has the words that say what a time is of. None names a place, a kind of clock or a change to one,
// as plant, market, gps and adjusted may.

const (
	// eventStems take any of eventEndings.
	eventStems = `accept|access|acknowledg|acquir|activat|add|aggregat|alarm|alert|analy[sz]|approv|archiv|arriv|assign|bill|book|calculat|calibrat|call|` +
		`cancell?|captur|chang|charg|check|clear|clos|collect|commit|complet|comput|confirm|connect|consum|creat|deactivat|delet|deliver|depart|deploy|` +
		`detect|discharg|disconnect|dispatch|download|edit|emit|enqueu|enter|evaluat|execut|expir|export|extract|fail|fetch|finish|generat|import|ingest|` +
		`initiat|insert|inspect|install|invoic|issu|launch|load|modif|monitor|notif|observ|occurr?|open|operat|order|origin|pay|persist|poll|post|predict|process|` +
		`produc|publish|purchas|queu|rais|receiv|refresh|register|releas|request|reset|resolv|retriev|sav|schedul|send|sens|settl|shipp|stopp|stor|submit|` +
		`survey|sync|test|track|trad|transfer|transmit|trigger|trip|updat|upload|verif|visit|writ`
	eventEndings = `(e|t?ed|t?ing|ion|ation|ment|al|ance|ence|ure|y|ied|ication)?`
	// subjectWords are the other events, and the things and machines that have a time.
	subjectWords = `activity|actual|alive|analysis|batch|begin|built|calendar|client|condition|consumption|controller|current|cycle|database|dropoff|due|` +
		`earliest|effective|emission|epoch|error|experiment|fault|frame|gateway|heartbeat|historian|history|host|image|incident|initial|final|input|inverter|item|job|` +
		`latest|lead|login|logout|machine|maintenance|message|metric|nominal|outage|output|packet|paid|phenomenon|photo|pickup|planned|previous|probe|publication|` +
		`quote|raw|receipt|reception|reference|registration|response|result|run|sale|scada|seen|series|service|session|signal|snapshot|state|status|step|` +
		`submission|target|task|taken|telemetry|tick|transaction|transmission|trend|turbine|usage|validity|weather|written|` +
		`ereignis|meldungs?|erstellungs?|erstellt|änderungs?|geändert|empfangs?|eingangs?|aufzeichnungs?|buchungs?|störungs?|protokoll|gemessen|meting|registratie`
	// subjectAbbreviations, and the words of languages that do not join them, stand only by themselves.
	subjectAbbreviations = `rec|recv|rcv|rcvd|rx|tx|txn|trx|trans|acq|meas|msg|evt|ins|upd|mod|gen|proc|ref|req|resp|src|sys|srv|db|etl|plc|opc|rtu|init|fcst|` +
		`[acm]time|asof|am|de[sl]|d[aio]|création|réception|événement|enregistrement|acquisition|creación|recepción|evento|muestra|medida|` +
		`creazione|misura|lettura|rilevazione|criação|leitura|medição|coleta`
)

var subjectWord = regexp.MustCompile(`^(((` + eventStems + `)` + eventEndings + `|` + subjectWords + `|` + nameWords + `)+|` + subjectAbbreviations + `)$`)
