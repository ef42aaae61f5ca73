//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "groups_amd64.h"

#define OF(field) field(R11)(BX*1)

// CUT turns the bytes in from into fields in y. Y4 has the shift to the right.
#define CUT(from, gather, left, y) \
	VPSHUFB OF(gather), from, y \
	VPSLLVD OF(left), y, y      \
	VPSRAVD Y4, y, y

#define GROUP(offset) \
	LAYOUT                                \
	VPBROADCASTD OF(halfLayout_right), Y4 \
	MOVQ         OF(offset), DX

// Each of these loads a group's first eight fields into Y0, and its second into Y1.
#define NARROW_HALVES \
	GROUP(halfLayout_width)                         \
	VBROADCASTI128 (SI), Y0                         \
	VBROADCASTI128 (SI)(DX*1), Y1                   \
	LEAQ           (SI)(DX*2), SI                   \
	CUT(Y0, halfLayout_gather, halfLayout_left, Y0) \
	CUT(Y1, halfLayout_gather, halfLayout_left, Y1)

#define WIDE_HALVES \
	GROUP(halfLayout_half)                          \
	VMOVDQU     (SI), X0                            \
	VINSERTI128 $1, (SI)(DX*1), Y0, Y0              \
	ADDQ        OF(halfLayout_width), SI            \
	VMOVDQU     (SI), X1                            \
	VINSERTI128 $1, (SI)(DX*1), Y1, Y1              \
	ADDQ        OF(halfLayout_width), SI            \
	CUT(Y0, halfLayout_gather, halfLayout_left, Y0) \
	CUT(Y1, halfLayout_gather, halfLayout_left, Y1)

// Each of these loads a group's even fields into Y0, and its odd ones into Y1.
#define NARROW_PAIRS \
	GROUP(halfLayout_width)                           \
	VMOVDQU     (SI), X1                              \
	VINSERTI128 $1, (SI)(DX*1), Y1, Y1                \
	LEAQ        (SI)(DX*2), SI                        \
	CUT(Y1, halfLayout_gatherA, halfLayout_leftA, Y0) \
	CUT(Y1, halfLayout_gatherB, halfLayout_leftB, Y1)

#define WIDE_PAIRS \
	GROUP(halfLayout_half)                            \
	VMOVDQU     (SI), X2                              \
	VMOVDQU     (SI)(DX*1), X3                        \
	ADDQ        OF(halfLayout_width), SI              \
	VINSERTI128 $1, (SI), Y2, Y2                      \
	VINSERTI128 $1, (SI)(DX*1), Y3, Y3                \
	ADDQ        OF(halfLayout_width), SI              \
	CUT(Y2, halfLayout_gatherA, halfLayout_leftA, Y2) \
	CUT(Y3, halfLayout_gatherB, halfLayout_leftB, Y3) \
	VSHUFPS     $0x88, Y3, Y2, Y0                     \
	VSHUFPS     $0xdd, Y3, Y2, Y1

// ON_LINE stores halves. Y7 and Y8 are their line, and Y9 its move from group to group.
#define ON_LINE(k) \
	VPADDD  Y7, Y0, Y0       \
	VPADDD  Y8, Y1, Y1       \
	VPADDD  Y9, Y7, Y7       \
	VPADDD  Y9, Y8, Y8       \
	VMOVDQU Y0, (k*64)(DI)   \
	VMOVDQU Y1, (k*64+32)(DI)

// SUMS stores the running sums of pairs. It sums the eight pairs, and takes the odd fields off again for the even
// numbers. Y7 has the sum before each half of the last group, and Y8 those halves' own sums.
#define SUMS(k) \
	VPADDD       Y1, Y0, Y0            \
	VPSLLQ       $32, Y0, Y2           \
	VPADDD       Y2, Y0, Y0            \
	VPSHUFB      Y10, Y0, Y2           \
	VPADDD       Y2, Y0, Y0            \
	VPADDD       Y8, Y7, Y7            \
	VPSHUFD      $0xff, Y0, Y2         \
	VPERM2I128   $0x21, Y2, Y8, Y3     \
	VMOVDQA      Y2, Y8                \
	VPADDD       Y3, Y7, Y7            \
	VPADDD       Y7, Y0, Y0            \
	VPSUBD       Y1, Y0, Y1            \
	VPUNPCKLDQ   Y0, Y1, Y2            \
	VPUNPCKHDQ   Y0, Y1, Y3            \
	VMOVDQU      X2, (k*64)(DI)        \
	VMOVDQU      X3, (k*64+16)(DI)     \
	VEXTRACTI128 $1, Y2, (k*64+32)(DI) \
	VEXTRACTI128 $1, Y3, (k*64+48)(DI)

// SUMS_ON_LINE adds the step in Y9 to each field first.
#define SUMS_ON_LINE(k) \
	VPADDD Y9, Y0, Y0 \
	VPADDD Y9, Y1, Y1 \
	SUMS(k)

#define TWO(load, put, k) \
	PREFETCHT0 (R12)            \
	PREFETCHT0 (R12)(AX*1)      \
	LEAQ       (R12)(AX*2), R12 \
	load                        \
	put(k)                      \
	load                        \
	put((k+1))

// COLUMN decodes eight groups at a time while many numbers are left, and then one at a time.
#define COLUMN(load, put, eight, one) \
eight:                   \
	CODES                \
	CMPQ CX, many+48(FP) \
	JL   one             \
	TWO(load, put, 0)    \
	TWO(load, put, 2)    \
	TWO(load, put, 4)    \
	TWO(load, put, 6)    \
	ADDQ $512, DI        \
	SUBQ $128, CX        \
	JE   done            \
	CMPQ SI, R13         \
	JBE  eight           \
	JMP  done            \
one:                     \
	PREFETCHT0 (R12)     \
	ADDQ AX, R12         \
	load                 \
	put(0)               \
	NEXT(eight, one, $64)

// In each half, this clears the first two lanes and copies the second to the other two.
DATA secondLane<>+0(SB)/8, $-1
DATA secondLane<>+8(SB)/8, $0x0706050407060504
GLOBL secondLane<>(SB), RODATA|NOPTR, $16

TEXT ·groups256(SB), NOSPLIT, $0-72
	MOVQ         groups+0(FP), AX
	MOVQ         dst+8(FP), DI
	MOVQ         n+16(FP), CX
	MOVQ         src+24(FP), R8
	MOVQ         at+32(FP), SI
	MOVQ         limit+40(FP), R13
	MOVQ         layouts+56(FP), DX
	BEGIN((DX))
	VPBROADCASTD Groups_Step(AX), Y9
	VPBROADCASTD Groups_Start(AX), Y7
	MOVQ         Groups_Ahead(AX), R12
	MOVB         Groups_Stepwise(AX), R9
	STRIDE
	LEAQ         ·narrowLayouts(SB), BX
	TESTB        R9, R9
	JZ           direct

	VBROADCASTI128 secondLane<>(SB), Y10
	VPSUBD         Y9, Y7, Y7
	VPXOR          X8, X8, X8
	CMPQ           BX, DX
	JNE            wideSteps8
	VPTEST         X9, X9
	JNZ            lineSteps8
	COLUMN(NARROW_PAIRS, SUMS, steps8, steps)
	COLUMN(NARROW_PAIRS, SUMS_ON_LINE, lineSteps8, lineSteps)
	COLUMN(WIDE_PAIRS, SUMS_ON_LINE, wideSteps8, wideSteps)

direct:
	VPMULLD ·counting32(SB), Y9, Y0
	VPADDD  Y0, Y7, Y7
	VPSLLD  $3, Y9, Y9
	VPADDD  Y9, Y7, Y8
	VPADDD  Y9, Y9, Y9
	CMPQ    BX, DX
	JNE     wide8
	COLUMN(NARROW_HALVES, ON_LINE, narrow8, narrow)
	COLUMN(WIDE_HALVES, ON_LINE, wide8, wide)

	END(halfLayout_width)
	SUBQ src+24(FP), SI
	MOVQ SI, size+64(FP)
	RET

// A signed field times the unit is the field times its signed low half, plus the low half of its product with the rest.
#define NUMBERS256(y) \
	VPMULUDQ Y11, y, Y1  \
	VPMULDQ  Y10, y, y   \
	VPSLLQ   $32, Y1, Y1 \
	VPADDQ   Y7, y, y    \
	VPADDQ   Y1, y, y    \
	VPADDQ   Y9, Y7, Y7

#define DIVIDE256(y) \
	VPADDQ      Y14, y, y  \
	VSUBPD      Y14, y, y  \
	VMULPD      Y13, y, Y1 \
	VFMADD213PD Y1, Y12, y

#define PUT_EIGHT \
	VMOVDQU Y0, (DI)   \
	VMOVDQU Y2, 32(DI) \
	ADDQ    $32, SI    \
	ADDQ    $64, DI    \
	SUBQ    $8, CX

TEXT ·widen256(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         fields+16(FP), SI
	MOVQ         p+24(FP), AX
	MOVQ         r+32(FP), BX
	VBROADCASTSD (BX), Y12
	VBROADCASTSD 8(BX), Y13
	VBROADCASTSD ·consts+24(SB), Y14
	VPBROADCASTQ Packing_Unit(AX), Y10
	MOVQ         Packing_Unit(AX), BX
	MOVLQSX      BX, DX
	SUBQ         DX, BX
	SHRQ         $32, BX
	VMOVQ        BX, X11
	VPBROADCASTQ X11, Y11
	VPBROADCASTQ Packing_Step(AX), Y9
	VPBROADCASTQ Packing_Base(AX), Y7
	VPXOR        X0, X0, X0
	VPBLENDD     $0xcc, Y9, Y0, Y1
	VPADDQ       Y1, Y7, Y7
	VPADDQ       Y9, Y9, Y9
	VPBLENDD     $0xf0, Y9, Y0, Y1
	VPADDQ       Y1, Y7, Y7
	VPADDQ       Y9, Y9, Y9
	MOVBLZX      Packing_Decimal(AX), AX
	ORQ          AX, BX
	JNZ          eight
	VPADDQ       Y9, Y7, Y8
	VPADDQ       Y9, Y9, Y9

shortUnit:
	VPMOVSXDQ (SI), Y0
	VPMOVSXDQ 16(SI), Y2
	VPMULDQ   Y10, Y0, Y0
	VPMULDQ   Y10, Y2, Y2
	VPADDQ    Y7, Y0, Y0
	VPADDQ    Y8, Y2, Y2
	VPADDQ    Y9, Y7, Y7
	VPADDQ    Y9, Y8, Y8
	PUT_EIGHT
	JG        shortUnit
	VZEROUPPER
	RET

eight:
	VPMOVSXDQ (SI), Y0
	VPMOVSXDQ 16(SI), Y2
	NUMBERS256(Y0)
	NUMBERS256(Y2)
	TESTL     AX, AX
	JZ        ready
	DIVIDE256(Y0)
	DIVIDE256(Y2)

ready:
	PUT_EIGHT
	JG eight
	VZEROUPPER
	RET

DATA counting<>+0(SB)/8, $0.0
DATA counting<>+8(SB)/8, $1.0
DATA counting<>+16(SB)/8, $2.0
DATA counting<>+24(SB)/8, $3.0
GLOBL counting<>(SB), RODATA|NOPTR, $32

#define DECIMALS256(at, line, y) \
	VCVTDQ2PD   at(SI), y    \
	VFMADD213PD line, Y10, y \
	VADDPD      Y9, line, line \
	VMULPD      Y13, y, Y1   \
	VFMADD213PD Y1, Y12, y

TEXT ·widenDecimals256(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         fields+16(FP), SI
	VBROADCASTSD base+24(FP), Y7
	VBROADCASTSD step+32(FP), Y9
	VBROADCASTSD unit+40(FP), Y10
	MOVQ         r+48(FP), BX
	VBROADCASTSD (BX), Y12
	VBROADCASTSD 8(BX), Y13
	VFMADD231PD  counting<>(SB), Y9, Y7
	VADDPD       Y9, Y9, Y9
	VADDPD       Y9, Y9, Y9
	VADDPD       Y9, Y7, Y8
	VADDPD       Y9, Y9, Y9

eight:
	DECIMALS256(0, Y7, Y0)
	DECIMALS256(16, Y8, Y2)
	PUT_EIGHT
	JG eight
	VZEROUPPER
	RET

TEXT ·widenSinglesAsm(SB), NOSPLIT, $0-24
	MOVQ dst+0(FP), DI
	MOVQ n+8(FP), CX
	MOVQ singles+16(FP), SI

eight:
	VCVTPS2PD (SI), Y0
	VCVTPS2PD 16(SI), Y1
	VMOVUPD   Y0, (DI)
	VMOVUPD   Y1, 32(DI)
	ADDQ      $32, SI
	ADDQ      $64, DI
	SUBQ      $8, CX
	JG        eight
	VZEROUPPER
	RET

TEXT ·roundToSinglesAsm(SB), NOSPLIT, $0-16
	MOVQ v+0(FP), DI
	MOVQ n+8(FP), CX

four:
	VCVTPD2PSY (DI), X0
	VCVTPS2PD  X0, Y0
	VMOVUPD    Y0, (DI)
	ADDQ       $32, DI
	SUBQ       $4, CX
	JG         four
	VZEROUPPER
	RET
