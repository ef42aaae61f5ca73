//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define OVER_5_16   constants<>+0(SB)
#define OVER_5_8    constants<>+8(SB)
#define OVER_1E4    constants<>+16(SB)
#define INT_1E4     constants<>+24(SB)
#define INT_1E8     constants<>+32(SB)
#define INT_1E16    constants<>+40(SB)
#define INT_1E18    constants<>+48(SB)
#define INT_1       constants<>+56(SB)
#define INT_2       constants<>+64(SB)
#define INT_17      constants<>+72(SB)
#define LEAST       constants<>+80(SB)
#define LIMIT       constants<>+88(SB)
#define MAGNITUDE   constants<>+96(SB)
#define EXPONENT    constants<>+104(SB)
#define HALF_ULP    constants<>+112(SB)
#define LOG10_2     constants<>+120(SB)
#define LOG_BIAS    constants<>+128(SB)
#define TENTH       constants<>+136(SB)
#define HALF        constants<>+144(SB)
#define ONE         constants<>+152(SB)
#define TEN         constants<>+160(SB)
#define TIME_SIGNS  constants<>+168(SB)
#define VALUE_SIGNS constants<>+176(SB)

DATA OVER_5_16/8, $0xe69594bec44df // 2^89 / 5^16, rounded up like the next two
DATA OVER_5_8/8, $0xabcc77118461d // 2^70 / 5^8
DATA OVER_1E4/8, $109951163 // 2^40 / 10^4
DATA INT_1E4/8, $10000
DATA INT_1E8/8, $100000000
DATA INT_1E16/8, $10000000000000000
DATA INT_1E18/8, $1000000000000000000
DATA INT_1/8, $1
DATA INT_2/8, $2
DATA INT_17/8, $17
DATA LEAST/8, $0x3eb0000000000000 // 2^-20
DATA LIMIT/8, $0x430c6bf526340000 // 10^15
DATA MAGNITUDE/8, $0x7fffffffffffffff
DATA EXPONENT/8, $0x7ff0000000000000
DATA HALF_ULP/8, $0x350000000000000 // 53 in the exponent
DATA LOG10_2/8, $1262611 // 2^22 × log10(2)
DATA LOG_BIAS/8, $1361501128 // 1,075 times that, and enough to round up
DATA TENTH/8, $0x3fb999999999999a
DATA HALF/8, $0x3fe0000000000000
DATA ONE/8, $0x3ff0000000000000
DATA TEN/8, $0x4024000000000000
DATA TIME_SIGNS/8, $0x0000002c30303030 // "0000,"
DATA VALUE_SIGNS/8, $0x00002e2d30303030 // "0000-."
GLOBL constants<>(SB), RODATA|NOPTR, $184

// WORDS sets every word of a vector.
#define WORDS(word, Z) \
	MOVL         $word, AX \
	VPBROADCASTW AX, Z

#define BEGIN \
	WORDS(5243, Z31)   \
	WORDS(100, Z30)    \
	WORDS(6554, Z29)   \
	WORDS(10, Z28)     \
	WORDS(0x3030, Z27)

// FOUR_DIGITS turns each 32 bits of Z, a number below 10,000, into four bytes that are its digits. 5243 is 2^19 / 100,
// and 6554 is 2^16 / 10.
#define FOUR_DIGITS(Z) \
	VPMULHUW Z31, Z, Z14   \
	VPSRLW   $3, Z14, Z14  \
	VPMULLW  Z30, Z14, Z15 \
	VPSUBW   Z15, Z, Z     \
	VPSLLD   $16, Z, Z     \
	VPORQ    Z14, Z, Z     \
	VPMULHUW Z29, Z, Z14   \
	VPMULLW  Z28, Z14, Z15 \
	VPSUBW   Z15, Z, Z     \
	VPSLLW   $8, Z, Z      \
	VPORQ    Z14, Z, Z

// EIGHT_DIGITS does the same for each 64 bits, below 10^8.
#define EIGHT_DIGITS(Z) \
	VPMULUDQ.BCST OVER_1E4, Z, Z14  \
	VPSRLQ        $40, Z14, Z14     \
	VPMULUDQ.BCST INT_1E4, Z14, Z15 \
	VPSUBQ        Z15, Z, Z         \
	VPSLLQ        $32, Z, Z         \
	VPORQ         Z14, Z, Z         \
	FOUR_DIGITS(Z)

// DIGITS divides the numbers in Z0, and leaves the digits of their heads in Z1, their middles in Z2 and their tails in Z3.
// K7 is all ones: without a zeroing mask, some processors make VPMULLQ wait for its destination.
#define DIGITS \
	VPSRLQ           $16, Z0, Z14       \
	VPXORQ           Z1, Z1, Z1         \
	VPMADD52HUQ.BCST OVER_5_16, Z14, Z1 \
	VPSRLQ           $37, Z1, Z1        \
	VPMULLQ.BCST.Z   INT_1E16, Z1, K7, Z15 \
	VPSUBQ           Z15, Z0, Z3        \
	VPSRLQ           $8, Z3, Z14        \
	VPXORQ           Z2, Z2, Z2         \
	VPMADD52HUQ.BCST OVER_5_8, Z14, Z2  \
	VPSRLQ           $18, Z2, Z2        \
	VPMULUDQ.BCST    INT_1E8, Z2, Z15   \
	VPSUBQ           Z15, Z3, Z3        \
	FOUR_DIGITS(Z1)                     \
	EIGHT_DIGITS(Z2)                    \
	EIGHT_DIGITS(Z3)

// TIME_TEXT stores 64 bytes of the text of eight times.
#define TIME_TEXT(offset, PLACES, HEADS) \
	VMOVDQA64 PLACES, Z4            \
	VPERMI2B  Z3, Z2, Z4            \
	VPERMB    Z1, PLACES, HEADS, Z4 \
	VMOVDQU64 Z4, offset(DI)

TEXT ·timesText512(SB), NOSPLIT, $0-40
	MOVQ      dst+0(FP), DI
	MOVQ      times+8(FP), SI
	MOVQ      n+16(FP), CX
	MOVQ      t+24(FP), R8
	BEGIN
	KXNORW    K7, K7, K7
	VMOVDQU64 textTables_timePlaces(R8), Z20
	VMOVDQU64 textTables_timePlaces+64(R8), Z21
	VMOVDQU64 textTables_timePlaces+128(R8), Z22
	VPMOVB2M  Z20, K2
	VPMOVB2M  Z21, K3
	VPMOVB2M  Z22, K4
	XORQ      BX, BX

loop:
	VMOVDQU64   (SI)(BX*8), Z0
	VPCMPQ.BCST $1, INT_1E18, Z0, K1
	KORTESTB    K1, K1
	JNE         done
	DIGITS
	VPORQ.BCST  TIME_SIGNS, Z1, Z1
	VPORQ       Z27, Z2, Z2
	VPORQ       Z27, Z3, Z3
	TIME_TEXT(0, Z20, K2)
	TIME_TEXT(64, Z21, K3)
	TIME_TEXT(128, Z22, K4)
	ADDQ        $(8*const_timeBytes), DI
	ADDQ        $8, BX
	CMPQ        BX, CX
	JLT         loop

done:
	MOVQ BX, numbers+32(FP)
	VZEROUPPER
	RET

// Values go in batches, through three short loops, since the processor overlaps the turns of a long one poorly.
// These are the offsets of what a loop leaves for the next, for each vector.
#define DECIMALS 0 // and then the records
#define POINTS   64
#define SIGNS    128
#define LAYOUTS  256
#define LENGTHS  288
#define STRIDE   384
#define BATCH    8

// RECORDS stores those of two values.
#define RECORDS(offset) \
	VMOVDQU64 textTables_recordLanes+offset(R8), Z4 \
	VMOVDQA64 Z4, Z5                                \
	VPERMI2Q  Z3, Z2, Z5                            \
	VPERMQ    Z1, Z4, K6, Z5                        \
	VMOVDQU64 Z5, offset(R9)

// VALUE_TEXT stores that of one value.
#define VALUE_TEXT(lane) \
	MOVL    LAYOUTS+4*lane(R9), AX               \
	MOVL    LENGTHS+4*lane(R9), DX               \
	VMOVDQU textTables_valuePlaces(R8)(AX*1), Y4 \
	VPERMB  32*lane(R9), Y4, Y4                  \
	VMOVDQU Y4, (DI)                             \
	MOVB    $0x2c, (DI)(DX*1)                    \
	LEAQ    1(DI)(DX*1), DI

// valuesText512 scales a value v by the 10^m that makes the distance to the next float at least 1 and below 10. As m is at
// most 22, that power and the product's rounding error are exact, so v × 10^m is known as an integer s and a fraction f.
// Whatever lies within h, half that distance, reads back as v. That is at most one multiple of ten, which is then the
// shortest, and always the nearest integer.
//
// Below 10^15 no integer lies exactly h away. A power of two has a nearer neighbour below, but here it has at most 15
// digits, and so is itself the multiple of ten. f and h are multiples of 2^-52, so the differences are exact wherever
// they are near enough to f to matter.
TEXT ·valuesText512(SB), 0, $3136-48
	MOVQ         dst+0(FP), DI
	MOVQ         values+8(FP), SI
	MOVQ         n+16(FP), CX
	MOVQ         t+24(FP), R8
	LEAQ         63(SP), R10
	ANDQ         $-64, R10
	BEGIN
	KXNORW       K7, K7, K7
	MOVL         $0x11, AX
	KMOVB        AX, K6     // the heads' places in two records
	VMOVUPD      textTables_lowPowers(R8), Z26
	VMOVUPD      textTables_highPowers(R8), Z25
	VPBROADCASTQ LOG_BIAS, Z24
	VPBROADCASTQ TEN, Z23
	VPBROADCASTQ INT_17, Z22
	VPBROADCASTQ INT_2, Z21
	VPBROADCASTQ INT_1, Z20
	MOVQ         $-const_leastPoint, AX
	VPBROADCASTQ AX, Z19
	XORQ         BX, BX

batch:
	MOVQ R10, R11 // the end of the batch so far
	LEAQ (BATCH*STRIDE)(R10), R12

round:
	VMOVDQU64   (SI)(BX*8), Z16
	VPANDQ.BCST MAGNITUDE, Z16, Z0
	VPTESTMQ    Z16, Z16, K5 // all but positive zero
	VPCMPQ.BCST $1, LEAST, Z0, K5, K1
	VPCMPQ.BCST $5, LIMIT, Z0, K2
	KORTESTB    K1, K2
	CMOVQNE     BX, CX
	JNE         rounded

	VPSRLQ        $52, Z0, Z17
	VPMULUDQ.BCST LOG10_2, Z17, Z17
	VPSUBQ        Z17, Z24, Z17
	VPSRLQ.Z      $22, Z17, K5, Z17 // m
	VPSRLQ        $3, Z17, Z2
	VPERMPD       Z26, Z17, Z1
	VPERMPD       Z25, Z2, Z2
	VMULPD        Z2, Z1, Z1        // 10^m
	VPANDQ.BCST   EXPONENT, Z0, Z2
	VPSUBQ.BCST.Z HALF_ULP, Z2, K5, Z2
	VMULPD        Z1, Z2, Z2        // h
	VMULPD        Z1, Z0, Z3        // the rounded product, an integer
	VFMSUB213PD   Z3, Z1, Z0        // its error
	VRNDSCALEPD   $9, Z0, Z4        // s less the rounded product
	VSUBPD        Z4, Z0, Z5        // f

	VMULPD.BCST  TENTH, Z3, Z6
	VRNDSCALEPD  $9, Z6, Z6
	VFNMADD213PD Z3, Z23, Z6
	VADDPD       Z4, Z6, Z6    // small, and ends in the digit of s
	VADDPD.BCST  HALF, Z6, Z7
	VMULPD.BCST  TENTH, Z7, Z7
	VRNDSCALEPD  $9, Z7, Z7
	VFNMADD231PD Z23, Z7, Z6   // that digit

	VCVTTPD2QQ  Z6, Z7
	VPTESTMQ    Z20, Z7, K1
	VCMPPD.BCST $0, HALF, Z5, K1, K1
	VCMPPD.BCST $14, HALF, Z5, K2
	KORB        K1, K2, K1
	VMOVAPD     Z4, Z8
	VADDPD.BCST ONE, Z4, K1, Z8 // the nearest integer, or the even one
	VSUBPD      Z6, Z2, Z7
	VCMPPD      $1, Z7, Z5, K1
	VSUBPD      Z6, Z4, K1, Z8  // the ten below
	VSUBPD      Z6, Z23, Z6
	VSUBPD      Z2, Z6, Z7
	VCMPPD      $1, Z5, Z7, K1
	VADDPD      Z6, Z4, K1, Z8  // the ten above
	VCVTTPD2QQ  Z3, Z0
	VCVTTPD2QQ  Z8, Z8
	VPADDQ      Z8, Z0, Z0

	VPCMPQ.BCST $1, INT_1E16, Z0, K1 // those of 16 digits get a zero
	VPSLLQ      $2, Z0, Z1
	VPADDQ      Z0, Z1, Z1
	VPADDQ      Z1, Z1, K1, Z0
	VPADDQ      Z20, Z17, K1, Z17
	VMOVDQA64   Z20, Z18
	VPSUBQ      Z17, Z22, K5, Z18    // the point
	VMOVDQA64   Z0, DECIMALS(R11)
	VMOVDQA64   Z18, POINTS(R11)
	VMOVDQA64   Z16, SIGNS(R11)
	ADDQ        $STRIDE, R11
	ADDQ        $8, BX
	CMPQ        BX, CX
	JGE         rounded
	CMPQ        R11, R12
	JLT         round

rounded:
	MOVQ R10, R9
	CMPQ R9, R11
	JEQ  done

digits:
	VMOVDQA64 DECIMALS(R9), Z0
	VMOVDQA64 POINTS(R9), Z18
	VMOVDQA64 SIGNS(R9), Z16
	DIGITS
	VPLZCNTQ  Z3, Z4
	VPTESTNMQ Z3, Z3, K1
	VPLZCNTQ  Z2, Z5
	VPADDQ    Z5, Z4, K1, Z4
	VPSRLQ    $3, Z4, Z4
	VPSUBQ    Z4, Z22, Z4      // the digits, without zeros at their end
	VPCMPQ    $6, Z18, Z4, K1  // whether any follows the point
	VPSUBQ    Z18, Z21, Z5
	VPMAXSQ   Z20, Z5, Z5      // the point's sign, and the zeros around it
	VMOVDQA64 Z18, Z6
	VPADDQ    Z5, Z4, K1, Z6
	VPSRLQ    $63, Z16, Z16
	VPADDQ    Z16, Z6, Z6      // the length
	VPADDQ    Z19, Z18, Z7
	VPADDQ    Z7, Z7, Z7
	VPADDQ    Z16, Z7, Z7
	VPSLLQ    $5, Z7, Z7       // the layout's offset
	VPMOVQD   Z7, LAYOUTS(R9)
	VPMOVQD   Z6, LENGTHS(R9)

	VPORQ.BCST VALUE_SIGNS, Z1, Z1
	VPORQ      Z27, Z2, Z2
	VPORQ      Z27, Z3, Z3
	RECORDS(0)
	RECORDS(64)
	RECORDS(128)
	RECORDS(192)
	ADDQ       $STRIDE, R9
	CMPQ       R9, R11
	JLT        digits
	MOVQ       R10, R9

texts:
	VALUE_TEXT(0)
	VALUE_TEXT(1)
	VALUE_TEXT(2)
	VALUE_TEXT(3)
	VALUE_TEXT(4)
	VALUE_TEXT(5)
	VALUE_TEXT(6)
	VALUE_TEXT(7)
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
