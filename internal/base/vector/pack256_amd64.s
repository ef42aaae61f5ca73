//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// These take a positive multiple of four values. The first two stop before a vector that has a miss.

TEXT ·decimals256(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD power+24(FP), Y4
	VBROADCASTSD limit+32(FP), Y5
	MOVBQZX      narrow+40(FP), BX
	MOVQ         $0x4338000000000000, AX // 1.5 * 2^52, whose low bits take an integer that is added
	VMOVQ        AX, X6
	VPBROADCASTQ X6, Y6
	VPCMPEQQ     Y7, Y7, Y7
	VPSRLQ       $1, Y7, Y7
	XORQ         AX, AX

loop:
	VMOVUPD    (SI)(AX*8), Y0
	VMULPD     Y4, Y0, Y1
	VADDPD     Y6, Y1, Y1
	VSUBPD     Y6, Y1, Y2
	VANDPD     Y7, Y2, Y3
	VCMPPD     $1, Y5, Y3, Y3
	VDIVPD     Y4, Y2, Y2
	TESTQ      BX, BX
	JZ         compare
	VCVTPD2PSY Y2, X2
	VCVTPS2PD  X2, Y2

compare:
	VPCMPEQQ  Y0, Y2, Y2
	VPAND     Y2, Y3, Y3
	VMOVMSKPD Y3, DX
	CMPL      DX, $15
	JNE       done
	VPSUBQ    Y6, Y1, Y1
	VMOVDQU   Y1, (DI)(AX*8)
	ADDQ      $4, AX
	CMPQ      AX, CX
	JLT       loop

done:
	MOVQ AX, done+48(FP)
	VZEROUPPER
	RET

TEXT ·singles256(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ v+8(FP), SI
	MOVQ n+16(FP), CX
	XORQ AX, AX

loop:
	VMOVUPD    (SI)(AX*8), Y0
	VCVTPD2PSY Y0, X1
	VCVTPS2PD  X1, Y2
	VPCMPEQQ   Y0, Y2, Y2
	VMOVMSKPD  Y2, DX
	CMPL       DX, $15
	JNE        done
	VPMOVZXDQ  X1, Y1
	VMOVDQU    Y1, (DI)(AX*8)
	ADDQ       $4, AX
	CMPQ       AX, CX
	JLT        loop

done:
	MOVQ AX, done+24(FP)
	VZEROUPPER
	RET

#define LOWER(by, y) \
	VPCMPGTQ  by, y, Y15 \
	VBLENDVPD Y15, by, y, y

#define RAISE(by, y) \
	VPCMPGTQ  y, by, Y15 \
	VBLENDVPD Y15, by, y, y

#define REDUCE(op, y, x, result) \
	VPERMQ $0x4e, y, Y14 \
	op(Y14, y)           \
	VPERMQ $0xb1, y, Y14 \
	op(Y14, y)           \
	VMOVQ  x, result

// It takes four differences or more. Its last vector may overlap the one before.
TEXT ·spreads256(SB), NOSPLIT, $0-48
	MOVQ         x+0(FP), SI
	MOVQ         n+8(FP), CX
	VPBROADCASTQ (SI), Y8
	LEAQ         -32(SI)(CX*8), DX
	VMOVDQU      8(DX), Y4
	VPSUBQ       Y8, Y4, Y0
	VPSUBQ       (DX), Y4, Y2
	VMOVDQA      Y0, Y1
	VMOVDQA      Y2, Y3

loop:
	VMOVDQU 8(SI), Y4
	VPSUBQ  (SI), Y4, Y5
	VPSUBQ  Y8, Y4, Y4
	LOWER(Y4, Y0)
	RAISE(Y4, Y1)
	LOWER(Y5, Y2)
	RAISE(Y5, Y3)
	ADDQ    $32, SI
	CMPQ    SI, DX
	JLT     loop
	REDUCE(LOWER, Y0, X0, low+16(FP))
	REDUCE(RAISE, Y1, X1, high+24(FP))
	REDUCE(LOWER, Y2, X2, lowStep+32(FP))
	REDUCE(RAISE, Y3, X3, highStep+40(FP))
	VZEROUPPER
	RET

// FOUR makes four fields in the low halves of y, raises Y6 to them, and sets bits of Y7 unless they are right. Y9 is
// all ones if the differences are from the number before, Y8 is what else they are from plus Low, and Y10 to Y12 divide.
#define FOUR(at, y) \
	VPAND    at(SI), Y9, Y2 \
	VMOVDQU  (at+8)(SI), Y3 \
	VPADDQ   Y8, Y2, Y2     \
	VPSUBQ   Y2, Y3, Y3     \
	VPSRLVQ  Y10, Y3, y     \
	VPMULUDQ Y11, y, y      \
	VPMULUDQ Y12, y, Y2     \
	VPSLLVQ  Y10, Y2, Y2    \
	VPXOR    Y3, Y2, Y2     \
	VPOR     Y2, Y7, Y7     \
	VPMAXUD  y, Y6, Y6

// It takes a positive multiple of eight fields. AVX2 has no 64-bit product, so it divides modulo 2^32 and multiplies back.
TEXT ·pack256(SB), NOSPLIT, $0-48
	MOVQ         dst+0(FP), DI
	MOVQ         x+8(FP), SI
	MOVQ         n+16(FP), CX
	MOVQ         f+24(FP), AX
	MOVQ         p+32(FP), BX
	MOVBQZX      Fields_Stepwise(AX), DX
	NEGQ         DX
	VMOVQ        DX, X9
	VPBROADCASTQ X9, Y9
	ANDNQ        (SI), DX, DX
	ADDQ         Fields_Low(AX), DX
	VMOVQ        DX, X8
	VPBROADCASTQ X8, Y8
	VPBROADCASTQ (Fields_Divisor+Divisor_twos)(AX), Y10
	VPBROADCASTQ (Fields_Divisor+Divisor_inverse)(AX), Y11
	VPBROADCASTQ (Fields_Divisor+Divisor_odd)(AX), Y12
	VPBROADCASTQ Fields_Width(AX), Y13
	MOVQ         Fields_Width(AX), R11
	MOVQ         (pairing_offset+8)(BX), R8
	MOVQ         (pairing_offset+16)(BX), R9
	MOVQ         (pairing_offset+24)(BX), R10
	VPXOR        X5, X5, X5
	VPXOR        X6, X6, X6
	VPXOR        X7, X7, X7

eight:
	FOUR(0, Y0)
	FOUR(32, Y1)
	VSHUFPS  $0x88, Y1, Y0, Y0
	VPERMQ   $0xd8, Y0, Y0
	VPSRLQ   $32, Y0, Y1
	VPBLENDD $0xaa, Y5, Y0, Y0
	VPSLLVQ  Y13, Y1, Y1
	VPOR     Y1, Y0, Y0
	VPSLLVQ  pairing_shift(BX), Y0, Y0
	TESTQ    R10, R10
	JNZ      pairs
	VEXTRACTI128 $1, Y0, X1
	VPOR     X1, X0, X0
	VPSHUFD  $0x4e, X0, X1
	VPOR     X1, X0, X0
	VMOVQ    X0, (DI)
	JMP      next

pairs:
	VPSRLVQ      pairing_spill(BX), Y0, Y1
	VPERMQ       $0x90, Y1, Y1
	VPBLENDD     $0x03, Y5, Y1, Y1
	VPOR         Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VMOVQ        X0, (DI)
	VMOVHPS      X0, (DI)(R8*1)
	VMOVQ        X1, (DI)(R9*1)
	VMOVHPS      X1, (DI)(R10*1)

next:
	ADDQ         $64, SI
	ADDQ         R11, DI
	SUBQ         $8, CX
	JG           eight
	VEXTRACTI128 $1, Y6, X0
	VPMAXUD      X0, X6, X6
	VPSHUFD      $0x4e, X6, X0
	VPMAXUD      X0, X6, X6
	VMOVD        X6, AX
	MOVQ         $-1, DX
	VPTEST       Y7, Y7
	CMOVQNE      DX, AX
	MOVQ         AX, greatest+40(FP)
	VZEROUPPER
	RET

// It takes any number of fields of up to 56 bits. R8 is what a number differs from, plus Low. R13 bits are pending in R12.
TEXT ·packBMI(SB), NOSPLIT, $0-48
	MOVQ    dst+0(FP), DI
	MOVQ    x+8(FP), SI
	MOVQ    n+16(FP), DX
	MOVQ    from+24(FP), R8
	MOVQ    f+32(FP), AX
	MOVQ    Fields_Low(AX), R9
	MOVQ    (Fields_Divisor+Divisor_inverse)(AX), R10
	MOVQ    (Fields_Divisor+Divisor_twos)(AX), CX
	MOVQ    Fields_Width(AX), R11
	MOVBQZX Fields_Stepwise(AX), R14
	ADDQ    R9, R8
	XORQ    R12, R12
	XORQ    R13, R13
	XORQ    R15, R15
	JMP     more

field:
	ADDQ    $8, SI
	MOVQ    (SI), BX
	LEAQ    (BX)(R9*1), AX
	SUBQ    R8, BX
	TESTQ   R14, R14
	CMOVQNE AX, R8
	IMULQ   R10, BX
	RORQ    CX, BX
	CMPQ    BX, R15
	CMOVQHI BX, R15
	SHLXQ   R13, BX, BX
	ORQ     BX, R12
	MOVQ    R12, (DI)
	ADDQ    R11, R13
	MOVQ    R13, AX
	ANDQ    $56, AX
	ANDQ    $7, R13
	SHRXQ   AX, R12, R12
	SHRQ    $3, AX
	ADDQ    AX, DI

more:
	DECQ DX
	JGE  field
	MOVQ R15, greatest+40(FP)
	RET

// AVX2 has neither a signed shift nor a product of 64 bits. So it flips negative numbers, and multiplies by halves.
TEXT ·quotients256(SB), NOSPLIT, $0-64
	MOVQ         m+0(FP), AX
	MOVQ         dst+8(FP), DI
	MOVQ         x+16(FP), SI
	MOVQ         n+24(FP), CX
	VPBROADCASTQ Multiples_First(AX), Y8
	VPBROADCASTQ (Multiples_Divisor+Divisor_inverse)(AX), Y10
	VPSRLQ       $32, Y10, Y11
	VPBROADCASTQ (Multiples_Divisor+Divisor_twos)(AX), Y12
	MOVQ         Multiples_Slope(AX), DX
	VMOVQ        DX, X7
	VPSLLDQ      $8, X7, X7
	VPBROADCASTQ Multiples_Slope(AX), Y9
	VPADDQ       Y9, Y9, Y9
	VPADDQ       X9, X7, X4
	VINSERTI128  $1, X4, Y7, Y7              // the line
	VPADDQ       Y9, Y9, Y9
	VPXOR        X0, X0, X0
	VPXOR        X1, X1, X1
	VPXOR        X2, X2, X2
	VPXOR        X3, X3, X3
	VPXOR        X13, X13, X13

loop:
	VMOVDQU  (SI), Y4
	VPSUBQ   Y8, Y4, Y4
	VPCMPGTQ Y4, Y13, Y5
	VPXOR    Y5, Y4, Y4
	VPSRLVQ  Y12, Y4, Y4
	VPXOR    Y5, Y4, Y4
	VPSRLQ   $32, Y4, Y5
	VPMULUDQ Y10, Y5, Y5
	VPMULUDQ Y11, Y4, Y6
	VPMULUDQ Y10, Y4, Y4
	VPADDQ   Y6, Y5, Y5
	VPSLLQ   $32, Y5, Y5
	VPADDQ   Y5, Y4, Y4
	VMOVDQU  Y4, (DI)
	VPSUBQ   Y7, Y4, Y5
	VPADDQ   Y9, Y7, Y7
	LOWER(Y4, Y0)
	RAISE(Y4, Y1)
	LOWER(Y5, Y2)
	RAISE(Y5, Y3)
	ADDQ     $32, SI
	ADDQ     $32, DI
	SUBQ     $4, CX
	JG       loop
	REDUCE(LOWER, Y0, X0, low+32(FP))
	REDUCE(RAISE, Y1, X1, high+40(FP))
	REDUCE(LOWER, Y2, X2, lowSloped+48(FP))
	REDUCE(RAISE, Y3, X3, highSloped+56(FP))
	VZEROUPPER
	RET

// The order in which VSHUFPS leaves the low halves of eight numbers.
DATA shuffled<>+0(SB)/8, $0x0706030205040100
GLOBL shuffled<>(SB), RODATA|NOPTR, $8

// BOUNDS leaves pairs in a: the least, and the complement of the greatest, of some lanes of a and b. Y13 is all ones.
#define BOUNDS(a, b) \
	VPMINSD    a, b, Y6 \
	VPMAXSD    a, b, b  \
	VPXOR      Y13, b, b \
	VPUNPCKLDQ b, Y6, a \
	VPUNPCKHDQ b, Y6, b \
	VPMINSD    b, a, a

// It works on the low 32 bits of the numbers.
TEXT ·groupSpreads256(SB), NOSPLIT, $0-48
	MOVQ         offsets+0(FP), DI
	MOVQ         steps+8(FP), DX
	MOVQ         x+16(FP), SI
	MOVQ         groups+24(FP), CX
	VPBROADCASTQ slope+32(FP), Y9
	VPBROADCASTD X9, Y9
	VPMOVZXBD    shuffled<>(SB), Y7
	VPMULLD      Y9, Y7, Y7             // the line
	VPSLLD       $3, Y9, Y9
	VPBROADCASTQ last+40(FP), Y8
	VPCMPEQD     Y13, Y13, Y13
	VPSLLQ       $32, X13, X12

loop:
	VMOVDQU      (SI), Y0
	VPERMQ       $0x90, Y0, Y2
	VPBLENDD     $3, Y8, Y2, Y2
	VSHUFPS      $0x88, 32(SI), Y0, Y0
	VSHUFPS      $0x88, 24(SI), Y2, Y2
	VMOVDQU      64(SI), Y1
	VMOVDQU      56(SI), Y3
	VSHUFPS      $0x88, 96(SI), Y1, Y1
	VSHUFPS      $0x88, 88(SI), Y3, Y3
	VPBROADCASTQ 120(SI), Y8
	VPSUBD       Y2, Y0, Y2
	VPSUBD       Y3, Y1, Y3
	VPSUBD       Y7, Y0, Y0
	VPADDD       Y9, Y7, Y7
	VPSUBD       Y7, Y1, Y1
	VPADDD       Y9, Y7, Y7
	BOUNDS(Y0, Y1)
	BOUNDS(Y2, Y3)
	VPUNPCKLQDQ  Y2, Y0, Y1
	VPUNPCKHQDQ  Y2, Y0, Y3
	VPMINSD      Y3, Y1, Y1
	VEXTRACTI128 $1, Y1, X3
	VPMINSD      X3, X1, X1
	VPXOR        X12, X1, X1
	VPMOVSXDQ    X1, Y1
	VMOVDQU      X1, (DI)
	VEXTRACTI128 $1, Y1, (DX)
	ADDQ         $128, SI
	ADDQ         $16, DI
	ADDQ         $16, DX
	DECQ         CX
	JG           loop
	VZEROUPPER
	RET
