"""What `add` does with files as people and spreadsheets save them."""

import tempfile
import unittest
from dataclasses import replace
from pathlib import Path
from typing import Any

from example import Example
from files import read_payments
from payment import Payment, PayoutError
from store import Store

TO = "0x" + "a1" * 20
ONE = Payment("a_1", TO, 1250 * 10**18)
# IDs as they were typed, and as a spreadsheet may save them.
REWRITTEN = [
    ("00123", "123"),
    ("7.10", "7.1"),
    ("12E3", "12000"),
    ("2027-01-07", "1/7/2027"),
    ("2027-1", "Jan-27"),
    ("Jan-15", "15-Jan"),
    ("2027-01-07", "07-01-2027"),
    ("1-2", "1/2/2027"),
    ("1/2", "02.01.27"),
    ("1-2", "2027-01-02"),
    ("12345678901234567", "12345678901234500"),
    ("true", "TRUE"),
    ("true", "WAHR"),
    ("January-15", "15-Jan"),
    ("March-2027", "Mar/01/2027"),
    ("15Jan2027", "15-Jan-2027"),
    ("Jan-15", "2027/01/15"),
    ("SEPT2", "2-Sep"),
    ("1-10", "01.Okt"),
    ("3-1", "3.tammikuuta"),
    ("1-2", "2-Xyz"),
    ("mai-2027", "mai-27"),
    ("2027-01-07", "46394"),
    ("27/01/07", "01/07/27"),
    ("2027-01-07T10:00", "1/7/2027"),
    ("1:75", "2:15"),
    ("1:30PM", "13:30"),
    ("0.1234567891234", "0.123456789"),
    ("12345678901234567", "12345678901234600"),
    ("12345678901234567", "12345678901234568"),
    ("98765432109876543219", "98765432109876543216"),
    ("98765432109876549999", "98765432109876550001"),
    ("0.12345678912345678912345", "0.12345678912345678912"),
    ("2027.001", "2027001"),
    ("4408148589848688.0", "4408148589848688"),
    ("1799236800123456", "1799236800123456.0"),
    ("2027-01-07-Thu", "2027-01-07"),
    ("Do.07.01.2027", "07.01.27"),
    ("Thu-7-Jan", "7-Jan"),
    ("1/27/2100", "01/27/00"),
    ("27.E2", "2700"),
    ("7:am", "07:00:00"),
    ("01/02/2027", "02/01/2027"),
    ("01.02.2027", "02.01.2027"),
    ("Thu7-Jan-2027", "07/01/2027"),
    ("13-01-27Thu", "01/13/27"),
    ("run7-1", "123"),
    ("RM001", "1"),
    ("RM001", "RM1.00"),
    ("RM001", "RM1"),
    ("a-01", "a-1"),
    ("1042Rp", "Rp1042"),
    ("rm5", "RM5"),
    ("MYR5", "RM5.00"),
    ("RM1.235", "RM1.24"),
    ("Rp2.001", "Rp2001"),
    ("Rs.001", "Rs.1.00"),
    ("12", "Q12.00"),
    ("Rp5000", "Rp5.000"),
    ("1000000Rp", "Rp1.000.000"),
    ("RM.001", "RM0.00"),
    ("IDR5", "Rp5"),
    ("pay_1", "Pay_1"),
]


class Files(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def write(self, text: str) -> Path:
        path = self.folder / "payments.csv"
        path.write_bytes(text.encode())
        return path

    def test_padding_and_empty_rows_and_columns_change_nothing(self) -> None:
        for text in [
            f" ID , To,Coins \n a_1 , {TO}\u00a0,1250.00 \n",
            f",,\r\nid,to,coins\r\n\r\na_1,{TO},1250\r\n,,\r\n , ,\r\n",
            f"id,to,coins,,\ra_1,{TO},1250,,\r",
        ]:
            self.assertEqual(read_payments(self.write(text)), [ONE])

    def test_a_withdrawals_texts_are_checked_as_the_gateway_would(self) -> None:
        withdrawal = Payment("a_1", "bank-02", 1, "0x" + "ab" * 32)
        for text in ["Jürgen Müller", "ü" * 70]:
            replace(withdrawal, beneficiary=text).check()
        for text in ["ü" * 70 + "x", "two\nlines", "\x85"]:
            with self.assertRaisesRegex(PayoutError, "`beneficiary` must be at most 140 bytes"):
                replace(withdrawal, beneficiary=text).check()

    def test_a_file_that_could_be_misread_is_refused_with_the_cause(self) -> None:
        for text, complaint in [
            (f"id,to,coins\na,{TO},12", "cut off"),
            (f"id,to,coins,reference,Reference\na,{TO},1,,\n", "more than one column reference"),
            (f"id;to;coins\na;{TO};1\n", "commas between them, and is 'id;to;coins'"),
            (f"Run 7\nid,to,coins\na,{TO},1\n", "first row must name the columns"),
            (f"id,to,coins,\na,{TO},1,250\n", "row 2: .* no name"),
            (f'id,to,coins\n\na,{TO},"1,250"\n', "row 3: .*no grouping"),
        ]:
            with self.assertRaisesRegex(PayoutError, complaint):
                read_payments(self.write(text))

    def with_ids(self, *ids: str) -> Path:
        return self.write("id,to,coins\n" + "".join(f"{each},{TO},1250\n" for each in ids))

    def test_an_id_that_a_spreadsheet_rewrote_is_not_a_new_payment(self) -> None:
        for first, second in REWRITTEN:
            with self.assertRaisesRegex(PayoutError, f"row 2: .*{second}.* twice"):
                read_payments(self.with_ids(second), [first])

    def test_add_takes_known_ids_of_any_form_and_new_ones_only_with_an_underscore(self) -> None:
        example = Example(self.folder, "http://127.0.0.1:1")
        old, new = ["00123", "IDR5"], ["id_123", "2027_01"]
        Store(example.db).add(replace(ONE, id=each) for each in old)
        for rewritten in "123", "Rp5":
            result = example.run("add", self.with_ids(*new, rewritten))
            self.assertEqual(list(example.outcomes()), old)
            self.assertIn(rewritten, result.stderr)
        self.assertEqual(example.output("add", self.with_ids(*old, *new)), "added 2 new payments\n")

    def test_a_program_cannot_add_terms_of_the_wrong_type(self) -> None:
        store = Store(self.folder / "payout.db")
        wrong: list[Any] = [{"amount": 2.5 * 10**18}, {"amount": True}, {"amount": "1"}, {"id": 7}]
        for terms in wrong:
            with self.assertRaises(PayoutError):
                store.add([ONE, replace(ONE, **{"id": "b"} | terms)])
        self.assertEqual(store.outcomes(), [])
