"""Contracts whose `build_transaction` adds a deadline and an ID, as a wallet's own sends do.

No middleware sees a transaction that is only built, and web3.py names its classes in each place that
makes a function. So each of those places is overridden.
"""

from collections.abc import Callable
from typing import Any, Self, cast

from eth_typing import ABI, ChecksumAddress
from eth_utils.decorators import combomethod
from web3 import Web3
from web3.contract.base_contract import BaseContractFunctions
from web3.contract.contract import (
    Contract,
    ContractConstructor,
    ContractFunction,
    ContractFunctions,
)
from web3.contract.utils import find_functions_by_identifier
from web3.types import TxParams

from kestrel_client.entries import complete


class Function(ContractFunction):
    def build_transaction(self, transaction: TxParams | None = None) -> TxParams:
        return super().build_transaction(complete(transaction or {}))


class Constructor(ContractConstructor):
    def build_transaction(self, transaction: TxParams | None = None) -> TxParams:
        return cast(TxParams, super().build_transaction(complete(transaction or {})))


class Functions(ContractFunctions):
    def __init__(self, of: Contract | type[Contract]) -> None:
        BaseContractFunctions.__init__(self, of.abi, of.w3, Function, of.address, of.decode_tuples)


def replace_functions(of: Any) -> None:
    of.functions = Functions(of)
    of.fallback = of.get_fallback_function(of.abi, of.w3, Function, of.address)
    of.receive = of.get_receive_function(of.abi, of.w3, Function, of.address)


class WalletContract(Contract):
    def __init__(self, address: ChecksumAddress | None = None) -> None:
        super().__init__(address)
        replace_functions(self)

    @classmethod
    def factory(cls, w3: Web3, class_name: str | None = None, **kwargs: Any) -> type[Self]:
        replace_functions(made := super().factory(w3, class_name, **kwargs))
        return made

    @classmethod
    def constructor(cls, *args: Any, **kwargs: Any) -> ContractConstructor:
        # It checks that there is bytecode.
        bytecode = super().constructor(*args, **kwargs).bytecode
        return Constructor(cls.w3, cls.abi, bytecode, *args, **kwargs)

    @combomethod
    def find_functions_by_identifier(
        cls, contract_abi: ABI, w3: Web3, address: ChecksumAddress, check: Callable[..., Any]
    ) -> list[ContractFunction]:
        return [*find_functions_by_identifier(contract_abi, w3, address, check, Function)]
