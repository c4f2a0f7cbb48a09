"""What `add` does with files as people and spreadsheets save them."""

import tempfile
import unittest
from dataclasses import replace
from pathlib import Path
from typing import Any

from example import Example
from files import read_payments
from payment import Payment, PayoutError
from respelling import check_respelt_ids
from store import Store

TO = "0x" + "a1" * 20
ONE = Payment("a", TO, 1250 * 10**18)


class Files(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def write(self, text: str) -> Path:
        path = self.folder / "payments.csv"
        path.write_bytes(text.encode())
        return path

    def test_padding_and_empty_rows_and_columns_change_nothing(self) -> None:
        for text in [
            f" ID , To,Coins \n a , {TO}\u00a0,1250.00 \n",
            f",,\r\nid,to,coins\r\n\r\na,{TO},1250\r\n,,\r\n , ,\r\n",
            f"id,to,coins,,\ra,{TO},1250,,\r",
        ]:
            self.assertEqual(read_payments(self.write(text)), [ONE])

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

    def test_an_id_that_a_spreadsheet_rewrote_is_not_a_new_payment(self) -> None:
        for first, second in [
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
        ]:
            with self.assertRaisesRegex(PayoutError, f"may be {first} as a spreadsheet"):
                check_respelt_ids([replace(ONE, id=second)], [replace(ONE, id=first)])
        for first, second in [
            ("123", "123"),
            ("123", "124"),
            ("7-1", "1-7"),
            ("2027-01-07", "2027-07-01"),
            ("2027-01-07-10", "2027-01-10-7"),
            ("7.1", "7.2"),
            ("1999", "20000"),
            ("2027-1899", "2027-1900"),
            ("07.01.2027", "07.02.2027"),
            ("market-9", "market-10"),
            ("salary-1", "bonus-1"),
            ("INV-2027-01", "CN-2027-01"),
            ("pay-Jan-2027", "pay-Feb-2027"),
            ("2027.001", "2027.002"),
            ("123", "run7-1"),
            ("run7-1", "run7-2"),
            ("p1", "p10"),
            ("p10", "p1"),
            ("v1.1", "v1.2"),
            ("INV2027.001", "INV2027.002"),
            ("INV-001", "CN-001"),
            ("RM_001", "1"),
            ("123", "id_123"),
            ("Jan-15", "id_Jan-15"),
            ("2026-01-07", "2027-01-07"),
            ("12345678901234567", "12345678901244567"),
        ]:
            check_respelt_ids([replace(ONE, id=second)], [replace(ONE, id=first)])

        example = Example(self.folder, "http://127.0.0.1:1")
        Store(example.db).add([replace(ONE, id="00123")])
        result = example.run("add", self.write(f"id,to,coins\n123,{TO},1250\n"))
        self.assertIn("may be 00123", result.stderr)
        self.assertEqual(list(example.outcomes()), ["00123"])

    def test_a_program_cannot_add_terms_of_the_wrong_type(self) -> None:
        store = Store(self.folder / "payout.db")
        wrong: list[Any] = [{"amount": 2.5 * 10**18}, {"amount": True}, {"amount": "1"}, {"id": 7}]
        for terms in wrong:
            with self.assertRaises(PayoutError):
                store.add([ONE, replace(ONE, **{"id": "b"} | terms)])
        self.assertEqual(store.outcomes(), [])
