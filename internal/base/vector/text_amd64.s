//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define NEAREST $8
#define DOWN    $9

#define LOAD_DIVISORS \
	VMOVDQU textTables_over1e4(R8), Y8  \
	VMOVDQU textTables_int1e4(R8), Y9   \
	VMOVDQU textTables_over100(R8), Y10 \
	VMOVDQU textTables_int100(R8), Y11  \
	VMOVDQU textTables_over10(R8), Y12  \
	VMOVDQU textTables_int2559(R8), Y13

// EIGHT_DIGITS turns the low half of each lane of Y, a number below 10^8, into eight bytes that are its digits. It halves the
// fields three times. In the last step, 256x - 2,559t has the tens t of x, and then its ones.
#define EIGHT_DIGITS(Y) \
	VPMULUDQ Y8, Y, Y6   \
	VPSRLQ   $40, Y6, Y6 \
	VPMULUDQ Y9, Y6, Y7  \
	VPSUBQ   Y7, Y, Y    \
	VPSLLQ   $32, Y, Y   \
	VPOR     Y6, Y, Y    \
	VPMULHUW Y10, Y, Y6  \
	VPSRLW   $3, Y6, Y6  \
	VPMULLW  Y11, Y6, Y7 \
	VPSUBW   Y7, Y, Y    \
	VPSLLD   $16, Y, Y   \
	VPOR     Y6, Y, Y    \
	VPMULHUW Y12, Y, Y6  \
	VPMULLW  Y13, Y6, Y6 \
	VPSLLW   $8, Y, Y    \
	VPSUBW   Y6, Y, Y

// A time less its base is divided by 10^8 as a float: first by 2^8, which leaves 46 bits, and then by 5^8. The half
// that is added keeps each quotient further from an integer than the roundings can move it.
TEXT ·timesText(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         times+8(FP), SI
	MOVQ         n+16(FP), CX
	VPBROADCASTQ base+24(FP), Y15
	MOVL         head+32(FP), DX
	MOVQ         t+40(FP), R8
	LOAD_DIVISORS
	VMOVDQU      textTables_shifter(R8), Y14
	VMOVDQU      textTables_int1e16(R8), Y5
	MOVL         DX, AX
	SHLL         $8, AX
	ORL          $0x2c, AX // a comma, and the next head
	XORQ         BX, BX

loop:
	VMOVDQU   (SI)(BX*8), Y0
	VPCMPGTQ  Y0, Y15, Y1
	VPSUBQ    Y15, Y0, Y0
	VPCMPGTQ  Y0, Y5, Y2
	VPANDN    Y2, Y1, Y1
	VMOVMSKPD Y1, R9
	CMPL      R9, $15
	JNE       done

	VPSRLQ   $8, Y0, Y1
	VPOR     Y14, Y1, Y1
	VSUBPD   Y14, Y1, Y1
	VADDPD   textTables_half(R8), Y1, Y1
	VMULPD   textTables_over5to8(R8), Y1, Y1
	VROUNDPD DOWN, Y1, Y1
	VADDPD   Y14, Y1, Y1
	VPMULUDQ textTables_int1e8(R8), Y1, Y2
	VPSUBQ   Y2, Y0, Y0
	EIGHT_DIGITS(Y1)
	EIGHT_DIGITS(Y0)
	VPOR     textTables_zeros(R8), Y1, Y1
	VPOR     textTables_zeros(R8), Y0, Y0

	VPUNPCKLQDQ  Y0, Y1, Y2
	VPUNPCKHQDQ  Y0, Y1, Y3
	MOVL         DX, (DI)
	VMOVDQU      X2, 3(DI)
	MOVL         AX, 19(DI)
	VMOVDQU      X3, 23(DI)
	MOVL         AX, 39(DI)
	VEXTRACTI128 $1, Y2, 43(DI)
	MOVL         AX, 59(DI)
	VEXTRACTI128 $1, Y3, 63(DI)
	MOVB         AX, 79(DI)
	ADDQ         $(4*const_timeBytes), DI
	ADDQ         $4, BX
	CMPQ         BX, CX
	JLT          loop

done:
	MOVQ BX, numbers+48(FP)
	VZEROUPPER
	RET

// SHORT_TEXT stores that of one value.
#define SHORT_TEXT(lane) \
	MOVQ 8*lane(R10), AX    \
	MOVQ 32+8*lane(R10), R9 \
	MOVL 64+8*lane(R10), DX \
	MOVL 96+8*lane(R10), R11 \
	MOVQ AX, (DI)           \
	MOVQ R9, (DI)(DX*1)     \
	MOVB $0x2c, (DI)(R11*1) \
	LEAQ 1(DI)(R11*1), DI

// No two decimals of eight digits read as the same float, so one that reads back is the shortest.
TEXT ·shortValuesText(SB), NOSPLIT, $160-48
	MOVQ    dst+0(FP), DI
	MOVQ    values+8(FP), SI
	MOVQ    n+16(FP), CX
	MOVQ    t+24(FP), R8
	LEAQ    31(SP), R10
	ANDQ    $-32, R10
	LOAD_DIVISORS
	VMOVDQU textTables_shifter(R8), Y14
	VPXOR   Y15, Y15, Y15
	XORQ    BX, BX

loop:
	VMOVDQU   (SI)(BX*8), Y5
	VPAND     textTables_magnitude(R8), Y5, Y0
	VMULPD    textTables_e4(R8), Y0, Y1
	VADDPD    Y14, Y1, Y1 // the ten-thousandths, in the low bits
	VSUBPD    Y14, Y1, Y2
	VDIVPD    textTables_e4(R8), Y2, Y2
	VPCMPEQQ  Y0, Y2, Y2
	VCMPPD    $17, textTables_e4(R8), Y0, Y3
	VPCMPEQQ  Y15, Y0, Y4
	VPAND     Y5, Y4, Y4  // negative zero
	VPAND     Y3, Y2, Y2
	VPANDN    Y2, Y4, Y2
	VMOVMSKPD Y2, AX
	CMPL      AX, $15
	JNE       done

	EIGHT_DIGITS(Y1)
	VCMPPD   $17, textTables_ten(R8), Y0, Y2
	VCMPPD   $17, textTables_e2(R8), Y0, Y3
	VCMPPD   $17, textTables_e3(R8), Y0, Y4
	VPADDQ   Y3, Y2, Y2
	VPADDQ   Y4, Y2, Y2
	VPSUBQ   Y2, Y15, Y2 // the leading zeros
	VPCMPGTQ Y5, Y15, Y5 // the sign, as a mask
	VPOR     textTables_zeros(R8), Y1, Y0
	VPSLLQ   $3, Y2, Y3
	VPSRLVQ  Y3, Y0, Y3
	VPSLLQ   $8, Y3, Y4
	VPOR     textTables_minus(R8), Y4, Y4
	VBLENDVPD Y5, Y4, Y3, Y3
	VMOVDQA  Y3, (R10)
	VPSRLQ   $32, Y0, Y0
	VPSLLQ   $8, Y0, Y0
	VPOR     textTables_point(R8), Y0, Y0
	VMOVDQA  Y0, 32(R10)
	VPADDQ   Y5, Y2, Y2
	VMOVDQU  textTables_int4(R8), Y3
	VPSUBQ   Y2, Y3, Y2
	VMOVDQA  Y2, 64(R10) // the place of the point

	VPSRLQ    $32, Y1, Y1
	VCVTDQ2PS Y1, Y1
	VPADDD    textTables_middlePlaces(R8), Y1, Y1
	VPSRLD    $26, Y1, Y1
	VPSUBUSW  textTables_int14(R8), Y1, Y1 // the decimals and their point, or nothing
	VPADDD    Y1, Y2, Y2
	VMOVDQA   Y2, 96(R10)
	SHORT_TEXT(0)
	SHORT_TEXT(1)
	SHORT_TEXT(2)
	SHORT_TEXT(3)
	ADDQ      $4, BX
	CMPQ      BX, CX
	JLT       loop

done:
	MOVQ BX, numbers+32(FP)
	SUBQ dst+0(FP), DI
	MOVQ DI, bytes+40(FP)
	VZEROUPPER
	RET

// Values go in batches, through three short loops, since the processor overlaps the turns of a long one poorly.
// These are the offsets of what a loop leaves for the next, for each vector. A value's record is its 17 digits, after 15 zeros.
#define FIRSTS  0 // and then the records
#define MIDDLES 32
#define TAILS   64
#define POINTS  128 // in the record
#define STARTS  160 // likewise
#define SIGNS   192 // the rest are in the text
#define DOTS    224
#define COMMAS  256
#define STRIDE  288
#define BATCH   16

// CARRY moves the whole hundreds of millions of LOW, which may be negative, to CARRIED.
#define CARRY(LOW, CARRIED) \
	VADDPD       Y10, LOW, CARRIED     \
	VMULPD       Y11, CARRIED, CARRIED \
	VROUNDPD     DOWN, CARRIED, CARRIED \
	VFNMADD231PD Y12, CARRIED, LOW

// VALUE_TEXT stores that of one value. Each store covers what the one before wrote in vain.
#define VALUE_TEXT(lane) \
	MOVL    STARTS+8*lane(R9), AX   \
	MOVL    POINTS+8*lane(R9), DX   \
	VMOVDQU 32*lane(R9)(AX*1), X0   \
	VMOVDQU 32*lane(R9)(DX*1), Y1   \
	MOVL    SIGNS+8*lane(R9), AX    \
	MOVL    DOTS+8*lane(R9), DX     \
	MOVL    COMMAS+8*lane(R9), R12  \
	MOVB    $0x2d, (DI)             \
	VMOVDQU X0, (DI)(AX*1)          \
	MOVB    $0x2e, (DI)(DX*1)       \
	VMOVDQU Y1, 1(DI)(DX*1)         \
	MOVB    $0x2c, (DI)(R12*1)      \
	LEAQ    1(DI)(R12*1), DI

// valuesText scales a value v by the 10^m that makes the distance to the next float at least 1 and below 10. As m is at
// most 22, that power and the product's rounding error are exact. Whatever lies within h, half that distance, reads back
// as v. That is at most one multiple of ten, which is then the shortest, and always the nearest integer.
//
// The rounded product is the nearest integer already, or else it is even, so rounding its error breaks a tie to even too.
// h stays well below 5, so a rough quotient finds the only multiple of ten that can be near enough. The distance to that is
// a multiple of h / 5^m, and so is exact up to 2h. Below 10^15 it is never h itself. A power of two has a nearer neighbour
// below, but here it has at most 15 digits, and so is itself the multiple of ten.
TEXT ·valuesText(SB), 0, $4640-48
	MOVQ dst+0(FP), DI
	MOVQ values+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ t+24(FP), R8
	LEAQ 31(SP), R10
	ANDQ $-32, R10
	XORQ BX, BX

batch:
	MOVQ    R10, R11 // the end of the batch so far
	LEAQ    (BATCH*STRIDE)(R10), R12
	VMOVDQU textTables_magnitude(R8), Y9
	VMOVDQU textTables_half(R8), Y10
	VMOVDQU textTables_overE8(R8), Y11
	VMOVDQU textTables_e8(R8), Y12
	VMOVDQU textTables_logBias(R8), Y13
	VMOVDQU textTables_shifter(R8), Y14
	VPXOR   Y15, Y15, Y15

round:
	VMOVDQU   (SI)(BX*8), Y8
	VPAND     Y9, Y8, Y0
	VPCMPEQQ  Y15, Y8, Y1
	VPAND     textTables_one(R8), Y1, Y1
	VPOR      Y0, Y1, Y1 // positive zero takes the scale of one
	VCMPPD    $17, textTables_limit(R8), Y1, Y2
	VCMPPD    $29, textTables_least(R8), Y1, Y3
	VPAND     Y2, Y3, Y2
	VMOVMSKPD Y2, AX
	CMPL      AX, $15
	CMOVQNE   BX, CX
	JNE       rounded

	VPSRLQ   $63, Y8, Y8
	VMOVDQA  Y8, SIGNS(R11)
	VPSRLQ   $52, Y1, Y2
	VPMULUDQ textTables_log10Of2(R8), Y2, Y2
	VPSUBQ   Y2, Y13, Y2
	VPSRLQ   $22, Y2, Y2 // m
	VMOVDQA  Y2, POINTS(R11)
	VPSHUFD  $0xa0, Y2, Y3
	VPERMD   textTables_lowPowers(R8), Y3, Y4
	VPBLENDD $0x55, Y15, Y4, Y4
	VPSRLD   $2, Y3, Y3
	VPAND    textTables_evenBelow8(R8), Y3, Y3
	VPOR     textTables_upperHalf(R8), Y3, Y3
	VPERMD   textTables_highPowers(R8), Y3, Y3
	VMULPD   Y4, Y3, Y3  // 10^m

	VPAND        textTables_exponent(R8), Y1, Y1
	VPSUBQ       textTables_halfULP(R8), Y1, Y1
	VMULPD       Y3, Y1, Y1  // h
	VMULPD       Y3, Y0, Y4  // the rounded product
	VFMSUB213PD  Y4, Y3, Y0  // its error
	VMULPD       Y11, Y4, Y5
	VROUNDPD     DOWN, Y5, Y5 // about its first nine digits
	VFNMADD231PD Y12, Y5, Y4 // and exactly the rest

	VADDPD       Y0, Y4, Y6
	VMULPD       textTables_tenth(R8), Y6, Y6
	VROUNDPD     NEAREST, Y6, Y6
	VMULPD       textTables_ten(R8), Y6, Y6 // the multiple of ten
	VSUBPD       Y6, Y4, Y7
	VADDPD       Y0, Y7, Y7
	VPAND        Y9, Y7, Y7
	VCMPPD       $17, Y1, Y7, Y7
	VROUNDPD     NEAREST, Y0, Y0
	VADDPD       Y0, Y4, Y4                 // the nearest integer
	VBLENDVPD    Y7, Y6, Y4, Y4

	CARRY(Y4, Y6)
	VADDPD  Y6, Y5, Y5
	CARRY(Y5, Y6)
	VADDPD  Y14, Y6, Y6
	VADDPD  Y14, Y5, Y5
	VADDPD  Y14, Y4, Y4
	VMOVDQA Y6, FIRSTS(R11)
	VMOVDQA Y5, MIDDLES(R11)
	VMOVDQA Y4, TAILS(R11)
	ADDQ    $STRIDE, R11
	ADDQ    $4, BX
	CMPQ    BX, CX
	JGE     rounded
	CMPQ    R11, R12
	JLT     round

rounded:
	MOVQ    R10, R9
	CMPQ    R9, R11
	JEQ     done
	LOAD_DIVISORS
	VMOVDQU textTables_zeros(R8), Y14

digits:
	VMOVDQA FIRSTS(R9), Y0
	VMOVDQA MIDDLES(R9), Y1
	VMOVDQA TAILS(R9), Y2
	VPSLLQ  $56, Y0, Y0
	EIGHT_DIGITS(Y1)
	EIGHT_DIGITS(Y2)

	VCVTDQ2PS Y1, Y3
	VCVTDQ2PS Y2, Y4
	VPADDD    textTables_middlePlaces(R8), Y3, Y3
	VPADDD    textTables_tailPlaces(R8), Y4, Y4
	VPMAXSD   Y4, Y3, Y3
	VPSRLQ    $32, Y3, Y4
	VPMAXSD   Y4, Y3, Y3
	VPSRLD    $26, Y3, Y3
	VPMAXSD   textTables_int15(R8), Y3, Y3 // its place in the record

	VMOVDQU  textTables_int32(R8), Y4
	VPSUBD   POINTS(R9), Y4, Y4
	VMOVDQA  Y4, POINTS(R9)
	VPSUBD   textTables_int1(R8), Y4, Y5 // the place of the ones
	VPCMPEQQ Y15, Y0, Y6
	VPSRLQ   $63, Y6, Y6
	VPADDD   textTables_int15(R8), Y6, Y6
	VPMINSD  Y5, Y6, Y6
	VMOVDQA  Y6, STARTS(R9)
	VPSUBD   Y6, Y4, Y4
	VPADDD   SIGNS(R9), Y4, Y4
	VMOVDQA  Y4, DOTS(R9)
	VPSUBD   Y5, Y3, Y3                  // the digits after the point
	VPCMPGTD Y15, Y3, Y5
	VPSUBD   Y5, Y3, Y3
	VPAND    Y5, Y3, Y3
	VPADDD   Y3, Y4, Y4
	VMOVDQA  Y4, COMMAS(R9)

	VPOR        Y14, Y0, Y0
	VPOR        Y14, Y1, Y1
	VPOR        Y14, Y2, Y2
	VPUNPCKLQDQ Y0, Y14, Y3
	VPUNPCKHQDQ Y0, Y14, Y4
	VPUNPCKLQDQ Y2, Y1, Y5
	VPUNPCKHQDQ Y2, Y1, Y6
	VINSERTI128 $1, X5, Y3, Y0
	VINSERTI128 $1, X6, Y4, Y1
	VPERM2I128  $0x31, Y5, Y3, Y2
	VPERM2I128  $0x31, Y6, Y4, Y3
	VMOVDQA     Y0, (R9)
	VMOVDQA     Y1, 32(R9)
	VMOVDQA     Y2, 64(R9)
	VMOVDQA     Y3, 96(R9)
	ADDQ        $STRIDE, R9
	CMPQ        R9, R11
	JLT         digits
	MOVQ        R10, R9

texts:
	VALUE_TEXT(0)
	VALUE_TEXT(1)
	VALUE_TEXT(2)
	VALUE_TEXT(3)
	ADDQ $STRIDE, R9
	CMPQ R9, R11
	JLT  texts
	CMPQ BX, CX
	JLT  batch

done:
	MOVQ BX, numbers+32(FP)
	SUBQ dst+0(FP), DI
	MOVQ DI, bytes+40(FP)
	VZEROUPPER
	RET
