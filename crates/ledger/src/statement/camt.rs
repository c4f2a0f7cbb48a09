//! A statement as ISO 20022's camt.053.001.08, or its entries as camt.054.001.08.
//!
//! The order of the elements is the schemas'. Their references have 35 characters at most, so hashes
//! go in the free text, and a wallet is the name of an ultimate party.

use std::fmt::Write;

use alloy_primitives::{hex, keccak256};
use kestrel_protocol::{
    Amount,
    money::{Decimals, InCoins},
};
use quick_xml::escape::escape;

use super::{Entry, Page, printable, time};
use crate::rules::Returned;

const MOST_DIGITS: usize = 18;
const LONGEST_REFERENCE: usize = 35;
const LONGEST_ACCOUNT_ID: usize = 34;
const SERVICER: &str = "Harrowgate";

/// What differs between the two messages.
pub struct Message {
    number: &'static str,
    root: &'static str,
    report: &'static str,
    has_balances: bool,
}

pub const STATEMENT: Message =
    Message { number: "053", root: "BkToCstmrStmt", report: "Stmt", has_balances: true };
pub const NOTIFICATION: Message =
    Message { number: "054", root: "BkToCstmrDbtCdtNtfctn", report: "Ntfctn", has_balances: false };

/// An amount that ISO 20022 cannot write, and where in the statement it is.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Unwritable {
    #[error(
        "{0} is {exact}, and ISO 20022 has only five decimal places. The CSV is exact. With `round`, \
         camt has amounts that add up, and says beside each one what it was",
        exact = InCoins(*.1)
    )]
    AmountTooPrecise(String, Amount),
    #[error("{0} is {exact}, and ISO 20022 has only {MOST_DIGITS} digits; use the CSV", exact = InCoins(*.1))]
    AmountTooLarge(String, Amount),
}

pub fn write(page: &Page, message: &Message, round: Option<bool>) -> Result<String, Unwritable> {
    let places = page.day.currency.decimals().filter(|_| round == Some(true));
    let places = places.unwrap_or(Decimals::ISO);
    let (xml, date) = (String::new(), page.day.date.to_string());
    let mut writer = Writer { xml, page, message, date, round, places };
    if page.is_first {
        writer.begin()?;
    }
    page.entries.iter().try_for_each(|entry| writer.entry(entry))?;
    if page.is_last {
        writer.end();
    }
    Ok(writer.xml)
}

/// ISO 20022's domain, family and sub-family of a bank transaction.
fn transaction_code(entry: &Entry) -> [&'static str; 3] {
    let family = if entry.is_credit { "RCDT" } else { "ICDT" };
    match entry.kind {
        _ if entry.returned.is_some() => ["PMNT", "RCDT", "RRTN"],
        "transfer_sent" | "transfer_received" | "paid_in" | "paid_out" => ["PMNT", family, "FICT"],
        _ => ["PMNT", family, "BOOK"],
    }
}

struct Writer<'a> {
    xml: String,
    page: &'a Page<'a>,
    message: &'a Message,
    date: String,
    round: Option<bool>,
    places: Decimals,
}

impl Writer<'_> {
    fn rounded_down(&self, amount: Amount) -> Amount {
        amount - amount % self.places.unit()
    }

    /// It is dated by the close, so that it has the same bytes whenever it is written.
    fn begin(&mut self) -> Result<(), Unwritable> {
        let (&Page { party, day, .. }, &Message { number, root, report, .. }) =
            (self.page, self.message);
        let (closed, digest) = (time(day.closing.time_ms), hex::encode(&keccak256(party)[..4]));
        self.xml += "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
        self.xml +=
            &format!("<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:camt.{number}.001.08\">\n");
        self.open(&[root, "GrpHdr"]);
        self.text(&["MsgId"], &format!("{number}-{digest}-{}", day.seq));
        self.text(&["CreDtTm"], &closed);
        self.close(&["GrpHdr"]);

        self.open(&[report]);
        self.text(&["Id"], &format!("{}-{}", day.date, day.seq));
        self.text(&["ElctrncSeqNb"], &day.count.to_string());
        self.text(&["CreDtTm"], &closed);
        self.open(&["FrToDt"]);
        self.text(&["FrDtTm"], &time(day.opening.time_ms));
        self.text(&["ToDtTm"], &closed);
        self.close(&["FrToDt"]);
        self.account(&digest);
        if self.message.has_balances {
            self.balance("OPBD", "the opening balance", day.opening.balance)?;
            self.balance("CLBD", "the closing balance", day.closing.balance)?;
        }
        self.xml.push('\n');
        Ok(())
    }

    /// A name that is too long for an ID ends with its digest instead.
    fn account(&mut self, digest: &str) {
        let Page { party, day, .. } = *self.page;
        let id = match party.len() > LONGEST_ACCOUNT_ID {
            true => format!("{}~{digest}", &party[..LONGEST_ACCOUNT_ID - 1 - digest.len()]),
            false => party.into(),
        };
        self.open(&["Acct"]);
        self.text(&["Id", "Othr", "Id"], &id);
        self.text(&["Ccy"], day.currency.code());
        self.text(&["Ownr", "Nm"], party);
        self.text(&["Svcr", "FinInstnId", "Nm"], SERVICER);
        self.close(&["Acct"]);
    }

    fn balance(&mut self, code: &str, what: &str, exact: Amount) -> Result<(), Unwritable> {
        let amount = self.amount(exact, self.rounded_down(exact), || what.into())?;
        self.xml.push('\n');
        self.open(&["Bal"]);
        self.text(&["Tp", "CdOrPrtry", "Cd"], code);
        self.xml += &amount;
        self.text(&["CdtDbtInd"], "CRDT");
        self.date("Dt");
        self.close(&["Bal"]);
        Ok(())
    }

    /// A rounded entry is the step between two rounded balances, so the errors never add up.
    fn entry(&mut self, entry: &Entry) -> Result<(), Unwritable> {
        let shown =
            self.rounded_down(entry.balance).abs_diff(self.rounded_down(entry.balance_before()));
        let number = entry.number();
        let mut amount = self.amount(entry.amount, shown, || format!("entry {number}"))?;
        amount += if entry.is_credit {
            "<CdtDbtInd>CRDT</CdtDbtInd>"
        } else {
            "<CdtDbtInd>DBIT</CdtDbtInd>"
        };
        self.open(&["Ntry"]);
        self.text(&["NtryRef"], &number);
        self.xml += &amount;
        self.text(&["Sts", "Cd"], "BOOK");
        self.date("BookgDt");
        self.date("ValDt");
        self.text(&["AcctSvcrRef"], &number);
        self.code(entry);

        self.open(&["NtryDtls", "TxDtls", "Refs"]);
        self.text(&["AcctSvcrRef"], &number);
        let short = entry.reference.filter(|it| it.chars().count() <= LONGEST_REFERENCE);
        self.text(&["EndToEndId"], short.unwrap_or("NOTPROVIDED"));
        self.close(&["Refs"]);
        self.xml += &amount;
        self.parties(entry);
        self.optional(&["RmtInf", "Ustrd"], entry.reference);
        self.text(&["RltdDts", "TxDtTm"], &time(entry.time_ms));
        if let Some(Returned { reason, .. }) = entry.returned {
            let is_code = reason.len() == 4
                && reason.bytes().all(|it| matches!(it, b'A'..=b'Z' | b'0'..=b'9'));
            self.text(&["RtrInf", "Rsn", if is_code { "Cd" } else { "Prtry" }], reason);
        }
        self.text(&["AddtlTxInf"], &identifiers(entry));
        self.close(&["NtryDtls", "TxDtls"]);

        let note =
            (shown != entry.amount).then(|| format!("Rounded from {}", InCoins(entry.amount)));
        self.optional(&["AddtlNtryInf"], note.as_deref());
        self.close(&["Ntry"]);
        self.xml.push('\n');
        Ok(())
    }

    fn code(&mut self, entry: &Entry) {
        let [domain, family, sub_family] = transaction_code(entry);
        self.open(&["BkTxCd", "Domn"]);
        self.text(&["Cd"], domain);
        self.open(&["Fmly"]);
        self.text(&["Cd"], family);
        self.text(&["SubFmlyCd"], sub_family);
        self.close(&["Domn", "Fmly"]);
        self.open(&["Prtry"]);
        self.text(&["Cd"], entry.kind);
        self.text(&["Issr"], SERVICER);
        self.close(&["BkTxCd", "Prtry"]);
    }

    /// A wallet pays a withdrawal, and is paid a deposit.
    fn parties(&mut self, entry: &Entry) {
        let (own, other) = (Some(self.page.party), entry.counterparty);
        let (debtor, creditor) = if entry.is_credit { (other, own) } else { (own, other) };
        let wallet = entry.wallet.map(|wallet| format!("{wallet:#x}"));
        let (payer, payee) = match entry.allocation {
            Some(_) => (wallet.as_deref(), entry.beneficiary),
            None => (None, wallet.as_deref()),
        };
        self.open(&["RltdPties"]);
        for (role, name) in
            [("Dbtr", debtor), ("UltmtDbtr", payer), ("Cdtr", creditor), ("UltmtCdtr", payee)]
        {
            self.optional(&[role, "Pty", "Nm"], name);
        }
        self.close(&["RltdPties"]);
    }

    fn end(&mut self) {
        let (day, &Message { root, report, .. }) = (self.page.day, self.message);
        let is_exact =
            self.places.allow(day.opening.balance) && self.places.allow(day.closing.balance);
        if self.round.unwrap_or(!is_exact) {
            let places =
                if self.places == Decimals::ISO { "five".into() } else { self.places.to_string() };
            let note = format!(
                "Balances are rounded down to {places} decimal places, and each entry is the step between \
                 two of them. The exact opening balance is {}, and the exact closing balance is {}.",
                InCoins(day.opening.balance),
                InCoins(day.closing.balance)
            );
            self.text(&[&format!("Addtl{report}Inf")], &note);
        }
        self.close(&["Document", root, report]);
        self.xml.push('\n');
    }

    /// The element for an amount that is `shown` in place of `exact`.
    fn amount(
        &self,
        exact: Amount,
        shown: Amount,
        what: impl FnOnce() -> String,
    ) -> Result<String, Unwritable> {
        let digits = InCoins(shown).to_string();
        if shown != exact && self.round == Some(false) {
            return Err(Unwritable::AmountTooPrecise(what(), exact));
        }
        if digits.bytes().filter(u8::is_ascii_digit).count() > MOST_DIGITS {
            return Err(Unwritable::AmountTooLarge(what(), exact));
        }
        Ok(format!("<Amt Ccy=\"{}\">{digits}</Amt>", self.page.day.currency))
    }

    fn date(&mut self, tag: &str) {
        self.xml.extend(["<", tag, "><Dt>", &self.date, "</Dt></", tag, ">"]);
    }

    fn optional(&mut self, path: &[&str], text: Option<&str>) {
        if let Some(text) = text {
            self.text(path, text);
        }
    }

    fn text(&mut self, path: &[&str], text: &str) {
        self.open(path);
        self.xml += &escape(printable(text));
        self.close(path);
    }

    fn open(&mut self, path: &[&str]) {
        path.iter().for_each(|tag| self.xml.extend(["<", tag, ">"]));
    }

    /// Closes these elements, which are named from the outside in.
    fn close(&mut self, path: &[&str]) {
        path.iter().rev().for_each(|tag| self.xml.extend(["</", tag, ">"]));
    }
}

/// What ties an entry to Kestrel, under the names of the CSV's columns.
fn identifiers(entry: &Entry) -> String {
    let mut text = format!("kind={}", entry.kind);
    let hashes = [
        ("transaction", entry.transaction),
        ("id", entry.id),
        ("allocation", entry.allocation),
        ("returnOf", entry.returned.map(|returned| returned.withdrawal)),
    ];
    for (name, hash) in hashes {
        hash.map(|hash| write!(text, " {name}={hash}"));
    }
    entry.block_number.map(|number| write!(text, " blockNumber={number}"));
    text
}
