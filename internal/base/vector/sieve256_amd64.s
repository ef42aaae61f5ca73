//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "guess_amd64.h"

// SINCE loads four times as floats. Y7 is the bits of 1.5 * 2^52 less their origin, and Y8 is that number.
#define SINCE(at) \
	VPADDQ at(SI), Y7, Y0 \
	VSUBPD Y8, Y0, Y0

// FAR is SINCE for times that may be 2^51 or more from their origin. It converts their halves apart, and rounds once.
#define FAR(at) \
	VPADDQ   at(SI), Y7, Y0                 \
	VPSUBQ   Y8, Y0, Y0                     \
	VPSRLQ   $32, Y0, Y1                    \
	VPBLENDD $0xaa, Y3, Y0, Y0              \
	VPXOR    Y15, Y1, Y1                    \
	VSUBPD   halves<>+0(SB), Y1, Y1         \
	VADDPD   Y1, Y0, Y0

DATA halves<>+0(SB)/8, $0x4530000080100000  // 2^84 + 2^63 + 2^52
DATA halves<>+8(SB)/8, $0x4530000080100000
DATA halves<>+16(SB)/8, $0x4530000080100000
DATA halves<>+24(SB)/8, $0x4530000080100000
DATA halves<>+32(SB)/8, $0x4530000080000000 // 2^84 + 2^63, for the high half
DATA halves<>+40(SB)/8, $0x4330000000000000 // 2^52, for the low
GLOBL halves<>(SB), RODATA|NOPTR, $48

// FOUR ranks the areas of four points. DX points to the masks of their keys, which are zero past the last.
// Y10 and Y11 have each lane's best two keys, and Y12 the places.
#define FOUR(since, at) \
	since(at)               \
	VMULPD at(DI), Y13, Y1  \
	VSUBPD Y6, Y1, Y1       \
	VMULPD Y5, Y0, Y0       \
	VMULPD Y4, Y1, Y1       \
	VSUBPD Y0, Y1, Y1       \
	VANDPD at(DX), Y1, Y1   \
	VORPD  Y12, Y1, Y1      \
	VMINPD Y1, Y10, Y0      \
	VMAXPD Y1, Y10, Y10     \
	VMAXPD Y0, Y11, Y11     \
	VPSUBQ Y14, Y12, Y12

// ALL ranks the -CX points of a bucket.
#define ALL(since, again) \
again:                            \
	MOVQ    $-const_GuessStep, DX \
	CMPQ    CX, DX                \
	CMOVQGT CX, DX                \
	LEAQ    (BX)(DX*8), DX        \
	FOUR(since, 0)                \
	FOUR(since, 32)               \
	FOUR(since, 64)               \
	FOUR(since, 96)               \
	ADDQ    $128, SI              \
	ADDQ    $128, DI              \
	ADDQ    $const_GuessStep, CX  \
	JL      again

// BEST_TWO merges the lanes of Y10 and Y11 with those that a shuffle has put in Y0 and Y1.
#define BEST_TWO \
	VMINPD Y0, Y10, Y2  \
	VMAXPD Y0, Y10, Y10 \
	VMAXPD Y1, Y11, Y11 \
	VMAXPD Y2, Y11, Y11

// Y7 and Y6 are the anchor.
TEXT ·guess256(SB), NOSPLIT, $0-32
	MOVQ         chain+0(FP), R8
	MOVQ         buckets+8(FP), R9
	VBROADCASTSD ·consts+0(SB), Y13
	VBROADCASTSD ·consts+24(SB), Y8
	VPBROADCASTQ ·counting+32(SB), Y14
	MOVL         $const_placeMask, AX
	VMOVQ        AX, X9
	VPBROADCASTQ X9, Y9
	VPSUBQ       ·counting(SB), Y9, Y9
	MOVQ         Guesses_AnchorT(R8), R13
	VPBROADCASTQ Guesses_AnchorT(R8), Y7
	VBROADCASTSD Guesses_AnchorV(R8), Y6
	LEAQ         ·keyMasks+(8*const_GuessStep)(SB), BX
	VPBROADCASTQ halves<>+32(SB), Y15
	VPBROADCASTQ halves<>+40(SB), Y3
	MOVQ         n+16(FP), R12
	XORQ         R10, R10

bucket:
	MOVQ         R13, AX
	SUBQ         NEXT(Guess_OriginT), AX
	VCVTSI2SDQ   AX, X8, X0
	VBROADCASTSD X0, Y0
	VBROADCASTSD NEXT(Guess_OriginV), Y1
	VSUBPD       Y1, Y6, Y1
	VPSUBQ       Y7, Y8, Y7
	VBROADCASTSD NEXT(Guess_N), Y2
	VMULPD       Y2, Y0, Y0
	VMULPD       Y2, Y1, Y1
	VBROADCASTSD NEXT(Guess_SumT), Y4
	VBROADCASTSD NEXT(Guess_SumV), Y5
	VSUBPD       Y0, Y4, Y4
	VSUBPD       Y1, Y5, Y5
	POINTS
	NEGQ         CX
	VMOVDQA      Y9, Y12
	VPXOR        X10, X10, X10
	VPXOR        X11, X11, X11
	MOVQ         R15, AX
	SHRQ         $51, AX
	JNZ          far
	ALL(SINCE, near)

ranked:
	VEXTRACTF128 $1, Y10, X0
	VEXTRACTF128 $1, Y11, X1
	BEST_TWO
	VPERMILPD    $1, X10, X0
	VPERMILPD    $1, X11, X1
	BEST_TWO
	VMOVQ        X10, AX
	NOTL         AX
	ANDL         $const_placeMask, AX
	VPBROADCASTQ (R11)(AX*8), Y7
	VBROADCASTSD (R14)(AX*8), Y6
	VMULPD       Y13, Y6, Y6
	MOVQ         Guess_End(R9), DX
	SUBQ         Guess_First(R9), DX
	DECQ         DX
	JNE          2(PC)
	VPXOR        X11, X11, X11 // a lone point has no second
	PROVE
	GO_ON
	MOVQ R10, made+24(FP)
	RET
	ALL(FAR, far)
	JMP  ranked

// CLEARS sets the lanes of y in which the offsets outweigh the doubt over the times, once op has joined both to the Lead's.
#define CLEARS(op, y) \
	op     Y0, Y11, Y2 \
	op     Y1, Y12, y  \
	VANDPD Y15, Y2, Y2 \
	VMULPD Y13, Y2, Y2 \
	VADDPD Y14, Y2, Y2 \
	VXORPD Y5, y, y    \
	VCMPPD $0x1e, Y2, y, y

// BEATEN sets a bit of AX for each of four points that is no rival.
#define BEATEN \
	SINCE(0)             \
	VMULPD    (DI), Y6, Y1 \
	VSUBPD    Y9, Y1, Y1 \
	VMULPD    Y10, Y0, Y2 \
	VSUBPD    Y2, Y1, Y1 \
	CLEARS(VSUBPD, Y3)   \
	CLEARS(VADDPD, Y4)   \
	VANDPD    Y3, Y4, Y3 \
	VMOVMSKPD Y3, AX

TEXT ·rivalsAsm(SB), NOSPLIT, $0-40
	MOVQ         l+0(FP), R8
	MOVQ         t+8(FP), SI
	MOVQ         v+16(FP), DI
	MOVQ         n+24(FP), CX
	MOVQ         CX, R9
	VBROADCASTSD ·consts+0(SB), Y6
	VBROADCASTSD ·consts+8(SB), Y15
	VBROADCASTSD ·consts+24(SB), Y8
	VPBROADCASTQ (Lead_Line+Line_T)(R8), Y7
	VPSUBQ       Y7, Y8, Y7
	VBROADCASTSD (Lead_Line+Line_V)(R8), Y9
	VBROADCASTSD (Lead_Line+Line_Slope)(R8), Y10
	VBROADCASTSD Lead_Since(R8), Y11
	VBROADCASTSD Lead_Offset(R8), Y12
	VBROADCASTSD Lead_Doubt(R8), Y13
	VBROADCASTSD Lead_Margin(R8), Y14
	VANDNPD      Y12, Y15, Y5
	JMP          more

four:
	BEATEN
	POPCNTL AX, AX
	SUBQ    AX, R9
	ADDQ    $32, SI
	ADDQ    $32, DI

more:
	SUBQ $4, CX
	JG   four

	// The last four overlap those before.
	LEAQ    (SI)(CX*8), SI
	LEAQ    (DI)(CX*8), DI
	BEATEN
	NEGL    CX
	SHRXL   CX, AX, AX
	POPCNTL AX, AX
	SUBQ    AX, R9
	MOVQ    R9, rivals+32(FP)
	VZEROUPPER
	RET

// COUNT sets AX to how many lanes of a and b are below those of Y2.
#define COUNT(a, b) \
	VPCMPGTQ  a, Y2, Y3         \
	VPCMPGTQ  b, Y2, Y4         \
	VSHUFPS   $0x88, Y4, Y3, Y3 \
	VMOVMSKPS Y3, AX

// BELOW finds the eight numbers among which Y2 falls, by the last of each eight in Y0 and Y1, and sets AX to its rank.
#define BELOW \
	COUNT(Y0, Y1)                    \
	ANDL         $0x7f, AX           \
	POPCNTL      AX, BX              \
	SHLL         $3, BX              \
	COUNT((SI)(BX*8), 32(SI)(BX*8))  \
	POPCNTL      AX, AX              \
	ADDL         BX, AX

#define LASTS(at, x, y) \
	VMOVDQU     (at+48)(SI), x            \
	VMOVDQU     (at+112)(SI), X2          \
	VINSERTI128 $1, (at+176)(SI), y, y    \
	VINSERTI128 $1, (at+240)(SI), Y2, Y2  \
	VPUNPCKHQDQ Y2, y, y

TEXT ·ranksAsm(SB), NOSPLIT, $0-56
	MOVQ x+0(FP), SI
	LASTS(0, X0, Y0)
	LASTS(256, X1, Y1)
	VPBROADCASTQ a+8(FP), Y2
	BELOW
	MOVQ         AX, belowA+32(FP)
	VPBROADCASTQ b+16(FP), Y2
	BELOW
	MOVQ         AX, belowB+40(FP)
	VPBROADCASTQ c+24(FP), Y2
	BELOW
	MOVQ         AX, belowC+48(FP)
	VZEROUPPER
	RET

// Y5 is the sum so far. As for stepwise groups, it sums pairs and takes the odd numbers off again.
TEXT ·accumulate256(SB), NOSPLIT, $0-16
	MOVQ  x+0(FP), SI
	MOVQ  n+8(FP), CX
	VPXOR X5, X5, X5
	VPXOR X6, X6, X6

eight:
	VMOVDQU      (SI), X2
	VMOVDQU      16(SI), X3
	VINSERTI128  $1, 32(SI), Y2, Y2
	VINSERTI128  $1, 48(SI), Y3, Y3
	VPUNPCKLQDQ  Y3, Y2, Y0
	VPUNPCKHQDQ  Y3, Y2, Y1
	VPADDQ       Y1, Y0, Y0
	VPSLLDQ      $8, Y0, Y2
	VPADDQ       Y2, Y0, Y0
	VPUNPCKHQDQ  Y0, Y0, Y2
	VPERM2I128   $0x01, Y2, Y2, Y3
	VPADDQ       Y5, Y0, Y0
	VPADDQ       Y3, Y2, Y2
	VPADDQ       Y2, Y5, Y5
	VPBLENDD     $0x0f, Y6, Y3, Y3
	VPADDQ       Y3, Y0, Y0
	VPSUBQ       Y1, Y0, Y1
	VPUNPCKLQDQ  Y0, Y1, Y2
	VPUNPCKHQDQ  Y0, Y1, Y3
	VMOVDQU      X2, (SI)
	VMOVDQU      X3, 16(SI)
	VEXTRACTI128 $1, Y2, 32(SI)
	VEXTRACTI128 $1, Y3, 48(SI)
	ADDQ         $64, SI
	SUBQ         $8, CX
	JG           eight
	VZEROUPPER
	RET

// EIGHT_SUMS leaves in y the running sums of eight numbers, and ORs their magnitudes into Y6.
#define EIGHT_SUMS(at, y) \
	VMOVDQU    at(SI), y         \
	VPABSD     y, Y2             \
	VPOR       Y2, Y6, Y6        \
	VPSLLQ     $32, y, Y2        \
	VPADDD     Y2, y, y          \
	VSHUFPS    $0x50, y, Y7, Y2  \
	VPADDD     Y2, y, y          \
	VPSHUFD    $0xff, y, Y2      \
	VPERM2I128 $0x21, Y2, Y4, Y3 \
	VPADDD     Y4, Y5, Y5        \
	VPADDD     Y3, Y5, Y5        \
	VMOVDQA    Y2, Y4            \
	VPADDD     Y5, y, y

#define WIDEN_SUMS(at, x, y) \
	VEXTRACTI128 $1, y, X2       \
	VPMOVSXDQ    x, y            \
	VPMOVSXDQ    X2, Y2          \
	VMOVDQU      y, at(DI)       \
	VMOVDQU      Y2, (at+32)(DI)

// Y5 has the sum before each half of the last eight numbers, and Y4 those halves' own sums.
TEXT ·accumulateSmallAsm(SB), NOSPLIT, $0-25
	MOVQ  dst+0(FP), DI
	MOVQ  x+8(FP), SI
	MOVQ  n+16(FP), CX
	VPXOR X4, X4, X4
	VPXOR X5, X5, X5
	VPXOR X6, X6, X6
	VPXOR X7, X7, X7

sixteen:
	EIGHT_SUMS(0, Y0)
	EIGHT_SUMS(32, Y1)
	WIDEN_SUMS(0, X0, Y0)
	WIDEN_SUMS(64, X1, Y1)
	ADDQ   $64, SI
	ADDQ   $128, DI
	SUBQ   $16, CX
	JG     sixteen
	VPSRLD $21, Y6, Y6
	VPTEST Y6, Y6
	SETEQ  ok+24(FP)
	VZEROUPPER
	RET
