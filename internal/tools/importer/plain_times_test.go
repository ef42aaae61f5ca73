package importer

import (
	"strings"
	"testing"
)

func TestAHeadingMaySayWhatItsTimeIsOf(t *testing.T) {
	const row = ",v\n2024-07-01 12:00,1\n"
	for heading := range strings.FieldsSeq(`ingest_time insert_time receive_time collect_time upload_time arrival_time rec_time scada_time last_changed
		phenomenonTime resultTime TimeGenerated StatusTime AlarmTime transaction_date published_at last_seen departure_time submitted_on order_date
		ingestion_timestamp processingtime EventEnqueuedTime modification_date snapshot_ts txn_date Ereigniszeit fecha_creación`) {
		expect(t, heading+row, Options{}, "v 2024-07-01T12:00:00=1")
		expect(t, heading+"_utc"+row, Options{}, "v 2024-07-01T12:00:00=1")
		for _, clock := range []string{"_local", "_ept", "_non_utc"} {
			expect(t, heading+clock+row, Options{}, "!--timezone")
		}
	}
	for word := range strings.FieldsSeq("adjusted corrected shifted converted localized zoned prevailing station site market wall solar civil ship") {
		expect(t, word+"_time"+row, Options{}, "!--timezone")
	}
}

func TestATitleMaySayThatItsDataIsHourly(t *testing.T) {
	const rows = "\ntime,v\n2024-07-01 12:00,1\n"
	for _, title := range []string{
		"Rapport horaire", "Données horaires du parc", "Datos horarios de producción", "Dati orari impianto", "Dados horários", "Data per uur",
		"Données météo horaires", "CONSUMO HORARIO", "Datos horarios planta solar", "Valori medi orari", "Opbrengst per uur",
	} {
		expect(t, title+rows, Options{}, "v 2024-07-01T12:00:00=1")
		for _, remark := range []string{" (horario peninsular)", ", ora italiana", " - heure de Paris", " CET"} {
			expect(t, title+remark+rows, Options{}, "!--timezone")
		}
	}
	for _, title := range []string{
		"Datos en horario chileno", "Datos horario chileno", "Informe horario peninsular", "Registro horario local", "Décalage horaire appliqué",
		"Orari italiani", "Informe horario chileno", "Relatório horário de Brasília", "Rapport horaire d'été",
	} {
		expect(t, title+rows, Options{}, "!--timezone")
	}
}
