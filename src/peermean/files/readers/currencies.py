"""Recognizes currency signs and codes. Costs are never converted, so a file must keep to one currency."""

import re

_ISO_4217_CODES = """
    AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BRL BSD BTN BWP BYN BZD CAD
    CDF CHF CLP CNY COP CRC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GNF GTQ
    GYD HKD HNL HTG HUF IDR ILS INR IQD IRR ISK JMD JOD JPY KES KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR
    LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR MWK MXN MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB PEN
    PGK PHP PKR PLN PYG QAR RON RSD RUB RWF SAR SBD SCR SDG SEK SGD SHP SLE SOS SRD SSP STN SVC SYP SZL THB
    TJS TMT TND TOP TRY TTD TWD TZS UAH UGX USD UYU UZS VES VND VUV WST XAF XCD XCG XOF XPF YER ZAR ZMW ZWG
"""
# Each entry lists a code and its signs, in lower case and without a final period.
_SIGN_TABLE = """
    USD $ us$ u$s $us; EUR € euro euros; GBP £; JPY ¥ ￥ 円; CNY cn¥ 元 rmb; INR ₹ rs; CAD c$ ca$ can$ $ca;
    AUD a$ au$; NZD nz$; MXN mx$ mex$; BRL r$; HKD hk$; SGD s$; TWD nt$; DOP rd$; UYU $u; CHF fr sfr;
    PLN zł zl; CZK kč; HUF ft; RON lei; BGN лв; RSD din дин; MKD ден; SEK kr; DKK dkr; NOK nkr;
    RUB ₽ руб р; UAH ₴ грн; TRY ₺ tl; ILS ₪; KRW ₩ ￦ 원; THB ฿; VND ₫ đ; PHP ₱; NGN ₦; KZT ₸; GEL ₾; AZN ₼;
    AMD ֏; BDT ৳; CRC ₡; PYG ₲ gs; GHS ₵ gh₵; LAK ₭; MNT ₮; KHR ៛; ZAR r; MYR rm; IDR rp; PEN s/; KES ksh;
    GTQ q; BOB bs; EGP e£; AED د.إ; SAR ر.س ﷼; MAD dh; XOF cfa; XAF fcfa
"""  # noqa: RUF001
_SIGN_ENTRIES = [entry.split() for entry in _SIGN_TABLE.split(";")]
_SHARED_SIGN_TABLE = """
    $ USD CAD MXN AUD NZD SGD HKD TWD ARS BRL CLP COP CUP DOP UYU BBD BMD BND BSD BZD FJD GYD JMD KYD LRD
    NAD SBD SRD TTD XCD; £ GBP EGP FKP GIP LBP SHP SSP SYP; ¥ JPY CNY; ￥ JPY CNY; kr SEK NOK DKK ISK;
    fr CHF XOF XAF XPF BIF CDF DJF GNF KMF RWF; rs INR PKR LKR NPR MUR SCR; cfa XOF XAF;
    dh MAD AED; lei RON MDL
"""
_SHARED_SIGN_CODES = {sign: codes for sign, *codes in map(str.split, _SHARED_SIGN_TABLE.split(";"))}
SHARED_SIGNS = frozenset(_SHARED_SIGN_CODES)
"""Signs of several currencies. Each stands for its code in the table, unless its row states another."""
_CODES = {code.casefold(): code for code in _ISO_4217_CODES.split()} | {
    sign: code for code, *signs in _SIGN_ENTRIES for sign in signs
}

COMMON_CODES = frozenset(code for code, *_ in _SIGN_ENTRIES)
_NAME_PATTERNS = {
    "USD": r"(?:u\.?s\.?|american|united states)[ -](?:dollars?|funds|\$)|usd",
    "CAD": r"(?:canad(?:a|ian)|cdn|can)[ -]?(?:dollars?|funds|currency|\$)"
    r"|dollars? canadiens?|\$ ?(?:ca|cdn)|cad|cdn",
    "MXN": r"(?:mexican )?pesos|mexican peso|moneda nacional|mx[np]",
    "EUR": r"euros|(?:(?<=in )|^)euro(?![ -]?pal)|eur(?![ -]?pal)",
    "GBP": r"(?:pounds? )?sterling$|pounds? sterling|british pounds?"
    r"|(?:amount|price|rate|cost)s in pounds|gbp",
    "AUD": r"australian dollars?|aud",
    "NZD": r"(?:new zealand|nz) dollars?|nzd",
    "SGD": r"singapore dollars?|sgd",
    "HKD": r"hong kong dollars?|hkd",
    "CHF": r"(?:swiss )?francs|swiss franc|franken|chf",
    "CNY": r"yuan|renminbi|rmb|cny",
    "JPY": r"yen|jpy",
    "INR": r"rupees?|inr",
    "BRL": r"reais|brazilian real|brl",
    "PLN": r"z[lł]otys?|pln",
    "DKK": r"(?<!norwegian )kroner|danish krone|dkk",
    "NOK": r"norwegian kroner?|nok$",
    "SEK": r"kronor|swedish krona|sek",
}
"""The names and codes that mean a currency anywhere in a text. A code such as `MAD` may be an airport."""
_NAME_GROUPS = "|".join(f"(?P<{code}>{pattern})" for code, pattern in _NAME_PATTERNS.items())
_NAME = re.compile(rf"(?<![^\W\d])(?:{_NAME_GROUPS})(?![^\W\d])", re.I)
_MARK_IN_TEXT = re.compile(r"(?:\b(?i:in|currency:?) +|\()([A-Z]{3})\b|([A-Za-z]{1,3}\$|[^\w\s$])")


def find_stated_currencies(text: str) -> set[str]:
    """Return the codes of the currencies that `text` names. A plain `$` names none."""
    codes = (find_currency_code(code or sign) for code, sign in _MARK_IN_TEXT.findall(text))
    return {str(match.lastgroup) for match in _NAME.finditer(text)} | (
        COMMON_CODES & set(filter(None, codes))
    )


class CurrencyError(ValueError):
    """The message continues a sentence whose subject is the cell."""


def find_currency_code(mark: str) -> str | None:
    """Return the ISO 4217 code for a sign or code, or None if `mark` is neither."""
    return _CODES.get(mark.casefold().removesuffix("."))


class CurrencyChecker:
    """Checks that all amounts of one file are in one currency, which is `session_code` if that is given."""

    def __init__(self, session_code: str | None = None) -> None:
        self._session_code = session_code
        self._first_mark = ""
        self._first_code = ""

    def check_marks(self, cell_mark: str | None, column_mark: str = "") -> None:
        """`cell_mark` is from the amount's text or format, and `column_mark` from a currency column."""
        mark = column_mark or cell_mark
        if not mark:
            return
        code = find_currency_code(mark) or mark.upper()
        is_specific = cell_mark and cell_mark.casefold().removesuffix(".") not in SHARED_SIGNS
        if cell_mark and is_specific and (find_currency_code(cell_mark) or cell_mark.upper()) != code:
            raise CurrencyError(f"has currency {cell_mark}, but its row or header has {column_mark[:20]}")
        if self._session_code:
            if self._session_code not in _SHARED_SIGN_CODES.get(mark.casefold().removesuffix("."), [code]):
                raise CurrencyError(
                    f"has currency {mark[:20]}, but the session's currency is {self._session_code}; "
                    "convert all costs to it"
                )
        elif not self._first_code:
            self._first_mark, self._first_code = mark, code
        elif code != self._first_code:
            raise CurrencyError(
                f"has currency {mark[:20]}, but an earlier row has {self._first_mark[:20]}; "
                "convert all costs to the session's currency"
            )
