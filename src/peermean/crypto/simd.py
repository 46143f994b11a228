"""Explicit SIMD for numba kernels, as LLVM vector instructions that compile for any processor.

A pack is `PACK_SIZE` unsigned 32-bit words in registers. The arithmetic functions wrap modulo 2^32 and accept
packs and integers. An integer is truncated to a word, and broadcast if the other operand is a pack.

Loads and stores take an integer or a tuple as the `index` of their first word. Like numba's own
indexing, they check bounds only with `NUMBA_BOUNDSCHECK=1`, which needs an empty `NUMBA_CACHE_DIR`.
"""

from collections.abc import Callable
from typing import Any, TypeAlias, cast

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, register_model

PACK_SIZE = 16

# A pack, or one word. Packs exist only inside kernels.
Words: TypeAlias = Any

_WORD = ir.IntType(32)
_VECTOR = ir.VectorType(_WORD, PACK_SIZE)


class _PackType(types.Type):  # type: ignore[misc]
    pass


@register_model(_PackType)
class _PackModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, pack_type: _PackType) -> None:
        super().__init__(manager, pack_type, _VECTOR)


_PACK = _PackType("Pack")

# The decorated function maps numba types to a signature and a code generator; kernels call it with values.
_define_intrinsic = cast(Callable[[Callable[..., Any]], Callable[..., Any]], intrinsic)


def _emit_shuffle(builder: Any, left: Any, right: Any, indexes: list[int]) -> Any:
    return builder.shuffle_vector(left, right, _VECTOR(indexes))


def _emit_conversion(context: Any, builder: Any, value: Any, source_type: Any, target_type: Any) -> Any:
    if source_type == _PACK:
        return value
    word = context.cast(builder, value, source_type, types.uint32)
    if target_type != _PACK:
        return word
    vector = builder.insert_element(_VECTOR(None), word, _WORD(0))
    return _emit_shuffle(builder, vector, vector, [0] * PACK_SIZE)


def _emit_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    """Return the address of `array[index]`, which are the first two `arguments`."""
    array_type, index_type = signature.args[:2]
    array = context.make_array(array_type)(context, builder, arguments[0])
    typed_indexes = [(arguments[1], index_type)]
    if isinstance(index_type, types.BaseTuple):
        typed_indexes = list(zip(cgutils.unpack_tuple(builder, arguments[1]), index_type, strict=True))
    indexes = [context.cast(builder, *typed_index, types.intp) for typed_index in typed_indexes]
    if context.enable_boundscheck:
        last_indexes = [*indexes[:-1], builder.add(indexes[-1], indexes[-1].type(PACK_SIZE - 1))]
        for checked_indexes in (indexes, last_indexes):
            cgutils.get_item_pointer(context, builder, array_type, array, checked_indexes, boundscheck=True)
    return cgutils.get_item_pointer(context, builder, array_type, array, indexes)


def _define_operation(emit: Callable[[Any, Any, Any], Any]) -> Callable[[Words, Words], Words]:
    """Return the elementwise function whose instructions `emit(builder, left, right)` generates."""

    def resolve_types(_typing_context: Any, left: Any, right: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            operands = (
                _emit_conversion(context, builder, value, value_type, signature.return_type)
                for value, value_type in zip(arguments, signature.args, strict=True)
            )
            return emit(builder, *operands)

        return (_PACK if _PACK in (left, right) else types.uint32)(left, right), generate_code

    return _define_intrinsic(resolve_types)


def _define_permutation(indexes: list[int]) -> Callable[[Words, Words], tuple[Words, Words]]:
    """Return the function that selects the words `indexes` from the concatenation of two packs."""

    def resolve_types(_typing_context: Any, _left: Any, _right: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            left, right = arguments
            halves = (indexes[:PACK_SIZE], indexes[PACK_SIZE:])
            packs = [_emit_shuffle(builder, left, right, half) for half in halves]
            return context.make_tuple(builder, signature.return_type, packs)

        return types.UniTuple(_PACK, 2)(_PACK, _PACK), generate_code

    return _define_intrinsic(resolve_types)


def _emit_high_product(builder: Any, left: Any, right: Any) -> Any:
    wide_type = ir.VectorType(ir.IntType(64), PACK_SIZE) if left.type == _VECTOR else ir.IntType(64)
    product = builder.mul(builder.zext(left, wide_type), builder.zext(right, wide_type))
    return builder.trunc(builder.lshr(product, wide_type(32)), left.type)


def _emit_minimum(builder: Any, left: Any, right: Any) -> Any:
    return builder.select(builder.icmp_unsigned("<", left, right), left, right)


def _emit_rotation(builder: Any, words: Any, bit_count: Any) -> Any:
    complement = builder.sub(words.type(32), bit_count)
    return builder.or_(builder.lshr(words, bit_count), builder.shl(words, complement))


add_words = _define_operation(ir.IRBuilder.add)
subtract_words = _define_operation(ir.IRBuilder.sub)
xor_words = _define_operation(ir.IRBuilder.xor)
mask_words = _define_operation(ir.IRBuilder.and_)
multiply_low = _define_operation(ir.IRBuilder.mul)
multiply_high = _define_operation(_emit_high_product)
select_minimum = _define_operation(_emit_minimum)
rotate_right = _define_operation(_emit_rotation)

interleave_packs = _define_permutation([index // 2 + index % 2 * PACK_SIZE for index in range(2 * PACK_SIZE)])
deinterleave_packs = _define_permutation([*range(0, 2 * PACK_SIZE, 2), *range(1, 2 * PACK_SIZE, 2)])


@_define_intrinsic
def broadcast_word(_typing_context: Any, word: Any) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return _emit_conversion(context, builder, arguments[0], word, _PACK)

    return _PACK(word), generate_code


@_define_intrinsic
def accumulate_products(_typing_context: Any, _sums: Any, _left: Any, _right: Any, modulus: Any) -> Any:
    """Add the products of two packs to `sums`, in which each pair of words is one 64-bit integer.

    The factors are below `modulus`, which is below 2^31. Each sum is kept modulo `modulus` * 2^32.
    """

    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        wide_type = ir.VectorType(ir.IntType(64), PACK_SIZE // 2)
        modulus_pack = _emit_conversion(context, builder, arguments[3], modulus, _PACK)
        sums, left, right, moduli = (
            builder.bitcast(pack, wide_type) for pack in (*arguments[:3], modulus_pack)
        )
        for extract, operand in ((builder.and_, wide_type(2**32 - 1)), (builder.lshr, wide_type(32))):
            sums = builder.add(sums, builder.mul(extract(left, operand), extract(right, operand)))
        reduced = builder.sub(sums, builder.shl(moduli, wide_type(32)))
        return builder.bitcast(_emit_minimum(builder, sums, reduced), _VECTOR)

    return _PACK(_PACK, _PACK, _PACK, modulus), generate_code


@_define_intrinsic
def load_pack(_typing_context: Any, array: Any, index: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _emit_pointer(context, builder, signature, arguments)
        return builder.load(builder.bitcast(pointer, _VECTOR.as_pointer()), align=1)

    return _PACK(array, index), generate_code


@_define_intrinsic
def gather_pack(_typing_context: Any, matrix: Any, _first_row: Any, _column: Any) -> Any:
    """Load one column of consecutive rows. Rows past the end of `matrix` repeat its last row."""

    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        array = context.make_array(matrix)(context, builder, arguments[0])
        _, first_row, column = arguments
        last_row = builder.sub(builder.extract_value(array.shape, 0), first_row.type(1))
        pack = _VECTOR(None)
        for offset in range(PACK_SIZE):
            row = _emit_minimum(builder, builder.add(first_row, first_row.type(offset)), last_row)
            word = builder.load(cgutils.get_item_pointer(context, builder, matrix, array, [row, column]))
            pack = builder.insert_element(pack, word, _WORD(offset))
        return pack

    return _PACK(matrix, types.intp, types.intp), generate_code


@_define_intrinsic
def store_pack(_typing_context: Any, array: Any, index: Any, words: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = _emit_pointer(context, builder, signature, arguments)
        pack = _emit_conversion(context, builder, arguments[2], words, _PACK)
        builder.store(pack, builder.bitcast(pointer, _VECTOR.as_pointer()), align=1)

    return types.void(array, index, words), generate_code


@_define_intrinsic
def store_words_below(_typing_context: Any, array: Any, index: Any, _pack: Any, bound: Any) -> Any:
    """Store the words of a pack that are below `bound` consecutively, and return their number."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer, pack = _emit_pointer(context, builder, signature, arguments), arguments[2]
        mask = builder.icmp_unsigned(
            "<", pack, _emit_conversion(context, builder, arguments[3], bound, _PACK)
        )
        store_type = ir.FunctionType(ir.VoidType(), [_VECTOR, pointer.type, mask.type])
        store_name = f"llvm.masked.compressstore.v{PACK_SIZE}i32"
        builder.call(
            cgutils.get_or_insert_function(builder.module, store_type, store_name), [pack, pointer, mask]
        )
        return builder.zext(builder.ctpop(builder.bitcast(mask, ir.IntType(PACK_SIZE))), _WORD)

    return types.uint32(array, index, _PACK, bound), generate_code
